# A260. `XREAD` returns part of a stream that fits, even in a script that then deletes it

**State:** fixed. It came with the fix of [M208](M208-a-reader-without-a-count-is-stuck.md), and was never released.

**How it showed.** A model tester's script did 6,000 `HINCRBY`s, copied a stream of five entries with `XREAD`, and deleted it. Four entries were lost. A plain `XREAD` of 50,000 tiny entries gave 45,095.

**Cause.** A reply ended at two thirds of the limit of work, which counted all that the request had done. Entries also cost more when they are listed one by one.

**Fix.** Every read first runs as at level 4. Only if that is refused as too large or too much work is it undone and run again as a page, and never within a script or transaction.
A higher threshold was rejected: any margin cuts some read that fits, and without one the meter stops the request.

**Cost.** A read that gets a page does up to twice the usual limit of work, under a permit. A script or transaction that reads too much still gets an error, and needs a `COUNT`.

**Test.** The three tests in `internal/kv/stream_page_test.go` failed before the fix. The tester's script passes.
