# G4. Two open transactions shut out everyone's larger commands

**State:** fixed.

**How it showed.** Two connections each queued 7 MB after `MULTI`, and then sent `PING` every 0.4 s. Every other client's `SET` of 100 KB
got `TRYAGAIN`, for all 41 s. A user with no rights could do it with `ECHO`.

**Cause.** Any whole command, any wait for memory and any `AUTH` restarted the timer that closes a stalled connection. A transaction was
also charged for commands that it had refused.

**Fix.** `0f7cf0b`, `e0c91e7`, `e044372` and `2424861`. While others lack the memory that a transaction holds, only what it adds to itself restarts its
timer. A transaction that has failed gives up its memory.

**Cost.** In a shortage, a transaction of over 64 KiB that stops growing is closed after a second, even if its client is busy reading the
keys that it watches. So is one of over 8 KiB, if hundreds of those cause the shortage. A client that begins one transaction after another
can still take its share.

**Test.** `go test ./internal/gateway -run 'OpenTransactions|HasFailedGives|PaddingDoesNot|BusyWatcher|Modest|RightToPad'`. Each was seen to fail
without its part of the fix. The first reproduction was run again: the longest wait was 1.1 s, and 0.07 s behind the user with no rights.

**Review, by models.** The first reader found that blank lines counted as progress (Y6), which `e0c91e7` mends. The second found that the fix closed
honest clients. One that watched many keys was closed after 30 s of reading them, with memory to spare, and one that watched 200 was closed
after a second of a shortage that it had no part in. `e044372` mends both.

A third reader found that padding still worked. Input counted as progress up to what the transaction was charged, and a short argument is
charged many times its size. Two transactions of one-letter keys, followed by blank lines, kept a `SET` of 100 KB out for 23 s. With
`2424861` that difference earns nothing. Honest transactions of four shapes, sent at 320 KB a second in a shortage, were still kept. A fourth
reader tried `2424861` with seven other kinds of filler: slow growth by short arguments, a nested `MULTI`, long refused `WATCH`es, `UNWATCH` and `AUTH`. On a
fake clock, none kept that `SET` out for 2 s.
