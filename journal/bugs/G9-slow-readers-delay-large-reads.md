# G9. Slow readers delay other clients' larger reads

**State:** fixed.

**How it showed.** Two read-only connections asked for a value of 1 MB faster than they took it. Another client's `GET` of 100 KB then took
up to 1.5 s. None failed on real processes, but 1.5 s is the longest wait for memory, and in the test the read gets `TRYAGAIN`.

**Cause.** A read whose last reply was large waits for memory in one line, oldest first. The slow readers hold all of that memory, and their
pipelined reads are always the older.

**Fix.** With `d28a450`, a connection that holds no large reply may pass the line and exceed the limit by up to 4 MiB, but by no more than others hold beyond 2 MiB each. As a pipeline
drains, that surplus ends and the line is served oldest first again, so single reads cannot starve it. That was the fault of an earlier trial, which put connections with untaken replies behind all others.
A cap for each connection was not chosen, since it would stall a client that sends a whole pipeline before it reads.

Some thirty slow readers that hold 2 MiB each have no surplus. That is a shortage like any other, in which reads wait their turn.

**Cost.** In a shortage, a pipeline of large reads yields to single reads until it holds 2 MiB. Up to 4 MiB less is left for large replies that nobody foresaw.

**Test.** `go test ./internal/gateway -run 'SlowReadersDoNotDelay|SingleReadsPass'`. The first failed before the fix. The first reproduction was run again, and the slowest of 1,385 reads took 0.01 s.

**Review, by a model.** A reader who did not write the earlier trial turned it down, by reading. Another read `d28a450`, and found no harm beyond the cost above. Nothing new was staged.
