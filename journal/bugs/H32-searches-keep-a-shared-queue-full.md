# H32. Searches for a relay can keep full a queue that all links share

**State:** fixed.

**How it showed.** Forty idle nodes on two cores, behind a lab proxy that had no priority over them, sent 45,000 packets a second where 7,000 would do, and did not form in 90 s.
`3f89889` has the same storm, but left it after 4 to 8 s. The catalog's seven voters add a quarter to the links, which is probably what tips it.

**Cause.** Handshakes at the start fill the proxy's buffers, which hold seconds. A link whose answers are that late tries relays with each heartbeat, and probes for a way round the queue every 30 ms.
Each relayed packet crosses the same proxy twice. Counted by their callers, those were three quarters of the packets. Spacing the probes by the round trip did not end it alone.

**What was done first.** The lab now gives its proxy priority from ten nodes a core, and the same cluster forms in 5 to 6 s, against 3 to 4 for `3f89889`.

**Why it never ended.** The ledger drops a packet's record after two seconds, and later answers were ignored. Behind a longer queue every peer seemed silent, so each heartbeat tried a relay, and handshakes were repeated too.
That is three to seven times the usual packets. It is no regression of the links: in the test below `3f89889`, `1cc2049` and `1189f31` give the same figures.

**Fix.** A node that has had only such answers for half a second [is swamped](../../internal/link/swamp.go). It then neither tries relays for, nor greets, a peer that still answers. One prompt answer from anyone ends that, and so do ten seconds without such a run.

| Room, in multiples of the usual packets | One stall of | The queue before | Now |
| --- | --- | --- | --- |
| 1.5 | 0.3 s | 44 s after 20 s, and growing | gone after 30 s |
| 1.5 | 2 s | 21 s, and growing | 4 s after 32 s, and falling |
| 2 | 0.3 s | 31 s, and growing | gone after 12 s |
| 2 | 2 s | 13 s, and growing | gone after 22 s |
| 3 | 2 s | 4 s, and growing | gone after 10 s |
| 4 | 2 s | gone after 14 s | gone after 8 s |

Holding back only the searches left 1.5 times the usual packets; without the handshakes it is 1.0. The forty real nodes formed in 20 s with the fix, and not in 45 s without it. That is one run each, on cores that also ran a test.

**What is left.** The storm still starts, and is ended only once a round trip exceeds two seconds. A lower threshold would end it sooner, but would also act on the slow and narrow lines that the links are tuned for; that was not tried.
A node with one prompt link is never swamped, and a queue that drops packets was not staged. While a node is swamped, it searches up to half a second later for a peer whose answers stop.
No node was swamped in the other tests of `link` and `core`, nor in about 1,900 cases of four of the simulator's sweeps.

**Test.** `TestSearchesLetASharedQueueDrain`. `TestARelayIsFoundAsSoonAfterASharedQueueHasDrained` shows that a cut just afterwards costs 180 ms, as it did before. To see it with real nodes, set `crowd` in `lab/cluster.go` to 50, and run `taskset -c 0,1 holdfast-lab up --nodes 40 --groups 8 --zone-delay 1ms`.
