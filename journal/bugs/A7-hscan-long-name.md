# A7. `HSCAN` can fail, where a shorter page is promised

**State:** partly fixed.

**How it showed.** A hash had a field whose name was 200,000 times `a`. `HSCAN` with `MATCH` of `*`, thirty `a` and `b` got `ERR ... too much work` at that field, every time, so the scan could not go on.
With a name of 20,000 bytes it worked.

**Cause.** A page cannot end inside one match, and a match that backtracks may cost the product of the two lengths.

**Fix.** From level 3, a match that has backtracked for long is begun again by a matcher that keeps the set of the pattern's live places, and takes one step for each byte of the name (`9264674`).
The longest name then costs about two fifths of a command's work. `HSCAN` may be part of a logged transaction, so the old price stays for the first two levels.

A page still cannot end between names with the same 32-bit hash. Several names of a megabyte that were made to collide would not fit in one, with or without a pattern.
Nor would eight such fields with values of a megabyte. `TestHSCANGetsPastLargeFieldsWhoseNamesCollide` shows that, and is expected to fail. No fix has been tried. A count of fields to skip, in the cursor's spare bits,
would miss a field when an earlier one is deleted. More bits of the name would only make the collision dearer.

**Cost.** A match that backtracks only a little more than its name is long costs up to twice what it did.

**Test.** `go test ./internal/kv -run 'HSCANGetsPast|BothMatchers'`. The first scans names of up to 1 MiB, and shows that the same scan still fails at level 2. The first reproduction was run again on a real node, and the scan ends.

**Review, by a model.** A reviewer read the new matcher for its bounds, its price and its level, ran its tests under the race detector, and found no fault. No new case was staged.

**What a user would see.** `HSCAN` cannot get past some fields.

**What it takes, and how often.** Fields of 8 MiB in all, whose names were made to have the same 32-bit hash.
