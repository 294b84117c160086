# M208. A stream's reader that gives no `COUNT` is stuck once it is 10 MB behind

**State:** fixed.

**How it showed.** A model tester left 1,000 entries of 10 KB unread. Every `XREAD` and `XREADGROUP` then got an error.

**Cause.** The defaults counted entries and not bytes, and a first read or one of history had none.

**Fix.** From level 5, a lone read that would be refused ([A260](A260-a-short-read-of-a-stream.md)) gets a reply that ends before it passes 8 MiB or two thirds of a command's work. It always has one entry, and streams that it has no room for are left out.

**Cost.** A program that takes one `XREAD` for a whole stream must read on until it gets nil, or use `XRANGE`. The tester's script still reports a difference from Redis, which sends all 10 MB at once.

**Test.** `go test ./internal/kv -run AReaderWithoutACount`, which shows the errors at level 4.
