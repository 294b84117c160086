# A7. `HSCAN` can fail, where a shorter page is promised

**State:** open.

**How it showed.** A hash had a field whose name was 200,000 times `a`. `HSCAN` with `MATCH` of `*`, thirty `a` and `b` got `ERR ... too much work` at that field, every time, so the scan could not go on.
With a name of 20,000 bytes it worked.

**Cause.** A page cannot end inside one match, and a match that backtracks may cost the product of the two lengths.

**Fix.** Not tried. A matcher that keeps the set of the pattern's live positions, in four words for 256 bytes, takes one step for each byte of the name. The longest name, of 1 MiB, could then be priced to fit in a command.
`HSCAN` may be part of a logged transaction, so its price decides what an entry does. The new matcher therefore needs a new level, and the old one must stay for older entries.

**Cost.** None yet.

**Test.** `go test ./internal/kv -run HSCANGetsPast` shows it, and is expected to fail. The first reproduction, on a real node, was run again and still shows it.

**Review.** There is no fix to review.
