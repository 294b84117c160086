# I609. `XCLAIM` gives an empty page while entries are idle

**State:** never released.

**How it showed.** A model tester repeated one `XCLAIM` of 4,000 scattered IDs until it claimed nothing, as the manual says. It stopped after 2,148.

**Cause.** A page of [I608](I608-a-troubled-group-cannot-be-recovered.md) could end once any ID had been tried. The IDs that earlier pages had claimed were passed over, and used up the page.

**Fix.** A page ends only after progress that the caller can see: a claim, or for `XAUTOCLAIM` a step of its cursor. A list too long to pass over is refused, as it was in 0.4.0.

**Cost.** Far into such a list, a page has one entry. Leaving the claimed IDs out of the next call avoids that.

**Test.** `TestAPageOfClaimsIsEmptyOnlyIfNoEntryIsIdle` in `internal/kv` got an empty page without the fix.
