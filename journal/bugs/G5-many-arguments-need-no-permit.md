# G5. Requests of many arguments do heavy work with no permit

**State:** fixed.

**How it showed.** Transactions that began with an `HDEL` of 5,600 empty names took a node of 120 groups to 2.8 GB, or kept a group from
serving any other write for 12.6 s.

**Cause.** A few kilobytes of arguments earn the allowance for an entry's whole work. Only entries with a permit counted towards the node's
two costly steps. A leader shed requests only once its state machine was late, by when a burst was in the log.

**Fix.** `85a394a` leaves the prices alone, so what an entry does is unchanged. An entry takes one of the two costly steps once it proves
heavy. A write of 256 arguments or more waits while such writes have six entries' worth of work unapplied. A read of over about a thousand
arguments is costly. `bfa1ab3` mends what the review found.

**Cost.** Two groups at a time apply large values. Of 256 pipelined `MSET`s of 3,000 keys, 96 were served where 131 had been, and other
clients waited 0.1 s where they had waited 1.3 s. Wide reads are about half as fast: in one short run each of `redis-benchmark` on four
cores, `MGET`s of 1,500 keys fell from 6,600 to 3,000 a second, and pipelines of 1,000 `GET`s for one slot from 2.9 to 1.7 million. No
request failed, and `MSET`s of 500 keys kept their rate.

**Test.** `go test ./internal/node ./internal/core -run 'HeavyEntry|BurstOfWide|HungCalls'`. Each was seen to fail without its part of the
fix. Both reproductions were run again: the peak was 987 MiB, and the longest gap 0.2 s. Most of the flood in the first still ends
`UNKNOWN`.

**Review, by models.** The first reader suspected, and the second confirmed with a test, that a state machine waiting for a costly step counted as
working even while both steps hung in reads of the disk. Its leader would not have handed over. With `bfa1ab3` it counts as stalled.
A third reader read that commit for races and for false alarms, ran its test under the race detector, and found nothing. No real disk was
made to hang.

Suspected, and not tried: very many small requests that each use their base allowance may still put seconds of work in a log.
