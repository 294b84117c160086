# The client protocol and the gateway

## Why the Redis protocol

Dispatch services already have Redis clients, and Redis Cluster's slots are our sharding model. The
alternative was etcd's gRPC API, which assumes one log: revisions, watches and transactions are
cluster-wide, and 120 groups would have to fake them ([research](research/clients-and-libraries.md), A6).

The price is the clients' habits, which we measured against a stand-in before writing anything (A1 to A3):

| Seen | So |
| --- | --- |
| Over dropped connections one `INCR` was sent up to 17 times | At-most-once is promised for `ONCE` only |
| Clients resend on `TRYAGAIN` and `CLUSTERDOWN`; none of six resent on a made-up word | A doubtful outcome is `UNKNOWN`, and the connection stays open |
| With other zones' nodes listed as replicas, go-redis kept 4 of 12 writes in its zone | The slot map names the asker's zone only |
| valkey-go failed 102 of 120 commands when one node had several shards | `CLUSTER SHARDS` has one shard for each node |
| With `ONCE` marked `movablekeys`, redis-py paid one or two extra round trips a call | `COMMAND` gives it a fixed key position |
| Four of six cluster clients stayed with a frozen node | `client/` routes by itself over plain connections |

We wrote the parser because the one Go library we found, redcon, panics on a huge length and has no
limits or RESP3. Ours is given bytes and does no I/O, so connections can share read buffers.

## The hot path

The target is one request in flight on each of thousands of connections. We put four designs before a
backend that answers at once from one goroutine. The server had 4 cores, and `redis-benchmark -c 2000
--threads 4 -t get` had 4 others. Other work was running on the machine, so each cell is the range of
three runs.

| Design | CPU a request, flat out (240,000 to 330,000/s) | CPU a request at 27,000/s | Reads | Allocations | An idle connection |
| --- | --- | --- | --- | --- | --- |
| A. One goroutine reads, waits for the answer and writes | 10.3 to 13.7 µs | 27 to 38 µs | 2 | 3 | 13.3 KB |
| B. The reader never waits; a goroutine is started to write | 14.2 to 15.4 µs | 30 to 38 µs | 2 | 5 | 5.6 KB |
| C. B, without the read that finds nothing (**chosen**) | 12.4 to 13.2 µs | 28 to 35 µs | 1 | 5 | 5.6 KB |
| D. C, with a pool of four writers | 10.6 to 15.6 µs | 28 to 38 µs | 1 | 5 | 5.6 KB |

We expected C to beat A, and it does not. In a profile the one `write` is 44% of the time, and the read
that C saves is under 2%. A was a bare sketch with no limits or counters, and is level or a little
ahead. We keep C because A cannot see a client leave, or time a command that arrives behind a stuck one,
and because C needs less than half the memory. D gained nothing we could tell from noise, and a client
that stops reading would block one of its writers. We did not try an epoll loop of our own: TLS would
still need the ordinary path, and the kernel's share would stay.

Leaving out the last read has a trap. If a client's last bytes and its close arrive together, one
wake-up serves for both, and the close is never seen. So the sweep that finds stalled connections also
makes any connection that has been quiet for 2 s read once more.

A real node with 17,000 idle connections grew from 34 MB to 159 MB resident, about 7 KB each.
`go test -run - -bench . ./internal/gateway` measures design C, with its clients in the same process.

## Pipelines

The node does not order concurrent calls, so each slot of a connection has one call in flight. By itself
that makes a pipeline on one key no faster than no pipeline, and one of a few thousand commands would
miss the 3 s deadline on a healthy cluster. So commands that wait for the same slot go as one
request, and its reply is cut up again. At first that request was a transaction, and the table below is
from then. A transaction has only one ID, which [broke a promise](bugs.md#pipelined-once-writes-took-a-round-each),
so now it is a `kv.Batch`.

`INCR`s a second on one key over one connection, on six local nodes, one run each:

| Pipeline depth | 1 | 16 | 1,000 |
| --- | --- | --- | --- |
| One at a time | 1,258 | 1,645 | 1,501 |
| In batches | 971 | 7,273 | 137,931 |

At depth 1 the code is the same, so that column shows the noise.

With four of six nodes frozen, pipelines of 3,000 and 20,000 writes were answered in full after 0.4 s and
2.2 s. A client that retried `CLUSTERDOWN` in a tight loop got 41 replies in 3 s, because refusals in a
row are held back.

## SCAN and DBSIZE

A plain client asks one node and wants everything. A cluster client asks every node and joins the
answers. Nothing on a connection reliably tells the two apart. Giving each node its share of the slot map
would hand plain clients a silently partial answer, and would make a scan miss keys whenever the map
changed. So both cover the whole cluster. `SCAN` is allowed to repeat keys; `DBSIZE` is right for a
cluster client only if it sends `READONLY`. With default settings its sum is too large by a factor of the
zone's node count. It is [now refused](bugs/K35-dbsize-added-up.md) there.

## Bugs found

**Clients that only sent bytes caused an election.** The first run of `TestHostileClients`, on a busy
machine, raised a group's term. Memory was bounded, but processor time was not. Taking the attacks one at
a time, with `GOMAXPROCS=2`, pointed to 300 connections each streaming a 7 MiB command: the node's loop was
one runnable goroutine among hundreds, and `append` left several times each command's size as garbage.
Now a connection with 2 KiB or more to parse waits, asleep, for one of as many turns as half the
processors. The parser's buffer doubles, and a large value is written without a copy. An ordinary client
of the attacked node saw, in one 10 s run each:

| Attack, `GOMAXPROCS=2` | Slowest write before | After |
| --- | --- | --- |
| Half-sent commands | the second write got `UNKNOWN` | 27 ms |
| Asking for 1 MiB values and never reading | 152 ms | 45 ms |
| Connection floods, noise and password guessing | 107 ms | 79 ms |
| All at once | 419 ms | 114 ms |

The test was left as it was, and also runs with two processors now. The heap still peaks near 750 MiB
under a 256 MiB budget, since Go collects late.

**Stalled clients outlived the shortage they caused.** The gateway closed connections that had stalled
for a second, but only in a sweep right after someone had lacked memory. When greedy clients filled the
budget in their first half second, nobody had stalled long enough yet, and they kept it for 30 s. The
test for this failed on two cores. The shorter patience now lasts for 5 s after a shortage.

**Shutdown dropped the replies of TLS clients.** Their read path took the interruption for a broken
socket. A test on a fake clock found it, because its pipes take the same path.

**Large reads crowd out a group's other clients.** With the race detector on, the same test
failed: the ordinary client got `TRYAGAIN`. A 1 MiB `GET` then takes 15 ms in place of 1.9 ms, so 16 at
once put a group's state machine past the 150 ms at which its leader then shed requests, small ones included.
A batch now ends once its replies are large, and the gateway fetches no more large values than a client
is taking. That did not cure it, because the first 16 are enough. Twice `/metrics` also took over a
second in those runs, on a machine with three times more work than cores; we did not find out why. The cure
was to make [large reads take turns](overload.md#large-reads).

Fuzzing found nothing in 2.2 million inputs to the parser and 300,000 to a whole connection.
