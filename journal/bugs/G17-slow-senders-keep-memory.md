# G17. Two slow senders shut out everyone's larger commands

**State:** fixed.

**How it showed.** Two users with no rights each declared an `ECHO` of 8 MB, and sent it at 400 KB a second. Every other client's `SET` of
100 KB got `TRYAGAIN` for 20 s.

**Cause.** Memory is set aside by the declared length, and 256 KiB a second was enough to keep any amount of it.

**Fix.** `774f8cc`, `98ae1cc` and `716ea6a`. In a shortage, a sender must bring a quarter of its command's declared size in each second.

**Cost.** In a shortage a command of 8 MiB must come at 2 MiB a second, where 256 KiB was enough. `docs/clients.md` says so. Transactions
keep the old pace.

**Test.** `go test ./internal/gateway -run 'SlowSender|DocumentedPace'`. Each of the three was seen to fail without its part of the fix. The
first reproduction was run again, and the longest wait was 1.2 s.

**Review, by models.** The first reader found that the first version closed slow senders when there was no shortage (Y5), which `98ae1cc` mends. The
second found that the pace went by the parser's buffer, which can be twice the command, so a sender at the documented pace was closed.
`716ea6a` mends that. The second also tried two to six transactions that grow at the old pace, and
they kept no large command out for 5 s (`-run GrowSlowly`).

A third reader attacked `716ea6a` with commands that hold more than they declare: 65,000 empty arguments with padded lengths, and a buffer
that had just doubled. In 24 cases, with 2 to 32 senders, a `SET` of 100 KB waited 2.5 s at most.
