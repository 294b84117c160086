# X49. The first `HEXPIRE` on a very large hash is always refused, as is `DELCONSUMER` of very scattered entries

**State:** partly fixed.

**How it showed.** A model that audited the journal listed three limits together. The first `HEXPIRE` fails on a hash of over about 20,000 fields. `DELCONSUMER` fails beyond about 5,000 runs of pending entries.
A waiter behind a `BLMOVE` that fails waited up to 1.4 s.

**Cause.** The first two rewrite everything in one command. In the third, only as many waiters are woken as there are elements, and a failed command gave no hint.

**Fix.** A blocking command that fails now gives the hint, which is no part of the log's effects and so needs no level.

**What is left** is the first two, for which no fix has been tried. Each needs a stored form that can be converted a part at a time.

**Cost.** One more look after each such failure.

**Test.** `go test ./internal/kv -run AFailedBlockingMove`, which failed without the fix. `TestAFieldOfAVeryLargeHashCanBeGivenALife` is expected to fail.
