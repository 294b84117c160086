# X55. A marked test passes whether or not its bug shows

**State:** partly fixed.

**How it showed.** On `9e828116`, the marked tests of [L2](L2-gray-leader-sheds-and-stays.md), [L6](L6-gray-links-fill-the-line.md) and [K69](K69-undecided-leader-forgets-copies.md) showed nothing.

**Cause.** `knownbug.Expect` only logs that its bug did not show.

**What was tried.** K69 is fixed, and the other two show again. For L6 that took new cases: 150 and 155 were the two of the first 160 that showed it.

**Left to try.** Make a deterministic test fail when its bug stops showing. Those that show by chance would first need a fixed staging.

**Test.** None.
