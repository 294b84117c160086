# G9. Slow readers delay other clients' larger reads

**State:** open.

**How it showed.** Two read-only connections asked for a value of 1 MB faster than they took it. Another client's `GET` of 100 KB then took
up to 1.5 s. None failed on real processes, but 1.5 s is the longest wait for memory, and in the test the read gets `TRYAGAIN`.

**Cause.** A read whose last reply was large waits for memory in one line, oldest first. The slow readers hold all of that memory, and their
pipelined reads are always the older.

**Fix.** None was kept. A trial put connections that have yet to take their large replies behind all others, and cut the wait to 0.8 s. But
under a lasting shortage an honest pipeline of large reads would then lose to every single read. Left to try: let one connection hold only
an eighth of the memory for large replies, and serve the waiting connections in rotation.

**Cost.** None.

**Test.** `go test ./internal/gateway -run SlowReadersDoNotDelay`, which is expected to fail. The first reproduction was run again, and the
slowest read took 1.49 s.

**Review.** A reader who did not write the trial turned it down, by reading, for the reason above.
