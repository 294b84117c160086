# H50. Many groups on starved processors lose leaders, and most requests fail

**State:** partly fixed. `3f89889` has it too, and now fails more requests than this build.

**How it showed.** The lab's `fleet` ran its 15 nodes, its proxy and its clients on two cores, at 2,000 requests a second. In five runs 23 to 91% of requests failed, where `3f89889` failed up to 35%.
Leaders resigned as `stuck` or for `no-majority`. No answer was wrong. With no proxy, neither build failed any.

**Cause.** We sampled the nodes' counters. Every link's round trip stood at 1.4 to 1.7 s, with almost no resends, so the packets were queued in the proxy's sockets. The proxy is one thread among many, and it then forwarded 5,000 to 9,000 packets a second.
The heartbeats alone are 7,000. So it is a line that is narrow in *packets*, and congestion control, which counts bytes and never holds a heartbeat, could not drain it. As the queue grew the nodes made it worse:
they took the late answers for silence, and searched for relays, each of which crosses the proxy twice. Copies were then over a third of what they sent. [H32's](H32-searches-keep-a-shared-queue-full.md) fix ends that only beyond 2 s.

**Wrong suspects.** The fix of [H40](H40-handover-when-all-links-are-slow.md) adds nothing. On a quiet machine `9e82811`, from before it, failed 86, 90 and 91%, and the build after it 90, 89, 93 and 83%. `3f89889` failed 83, 63, 79 and 44%, with 100 to 208 changes of leader.
So the release has the same collapse, a little later: it put 227,000 to 246,000 packets through the proxy, against 252,000 to 310,000. We did not trace that difference. The lab is part of the cause, since its proxy waits for Go's processors behind its clients.
With `GOMAXPROCS=16` for the lab, the unfixed build failed 4% in one run. We left the lab as it is, because a real host's network stack or virtual switch can starve in the same way.

**Fix.** A node [gathers](../../internal/link/gather.go) while hosts report that they are late, and even its quickest link is slow. It leaves a gap between its packets to each peer, as long as that link's round trip less 10 ms, up to three heartbeats.
It sends no copies meanwhile, and tries no relay for a peer that answers. More lateness now brings fewer packets.

| Design | Failed, %, one figure for each run |
| --- | --- |
| No searches, and no gap | 87, 94 |
| A gap of a sixth of the round trip | 71, 84, 81, 66 |
| The round trip less 30 ms | 0, 0, 25, 0, 12, 24, 11 |
| The round trip less 10 ms | 13, 2, 12 |
| Less 30 ms, and messages share the heartbeat's packet | 0, 0, 46 |
| Less 10 ms, and they share it. This ships | 0, 0, 0 |

The first two rows are from a quiet machine, and the others from two cores of a busy one, where the unfixed build failed 93 and 95%.

Then sixteen labs ran side by side on 32 cores, with [the longer gaps between turns](../starved-turns.md) in both newer builds. The host withheld a seventh of the time, so this was harsher than any run above.

| Build | Failed, % | Changes of leader | Packets, thousands |
| --- | --- | --- | --- |
| `3f89889` | 71, 84, 68, 83 | 208, 14, 160, 179 | 200 to 280 |
| Without the fix | 96, 92, 91, 98 | 71, 43, 33, 75 | 249 to 311 |
| With it | 18, 34, 56, 36, 25, 45, 25, 78 | 0, 104, 24, 32, 8, 120, 0, 124 | 132 to 144 |

`full-rate` on 32 cores had a write p99 of 51 ms with the fix and 56 ms without, and as many packets, in one run each.

**What is left.** Those failures, and their changes of leader, all for `no-majority`. We take that for the proxy standing still beyond the 400 ms of support, of which a gap uses up to 90, but did not trace it.
Gathering begins a tenth of a second or more into a queue, and what was sent by then must still drain. In the test, a device with room for only the usual heartbeats had not drained it after 10 s.
A starved node with no neighbour in its own zone also gathers when all its lines are merely slow, unless it is alone in that zone ([L47](L47-one-slow-run-on-a-wandering-line.md)).

**Test.** `TestStarvedHostsSendNoMorePacketsThanASharedDeviceTakes`, and the others in `link/gather_test.go`, one of which is expected to fail. To see it on real processes, run `taskset -c 0-1 holdfast-lab run fleet --rate 2000 --duration 15s --set 'workload: {clients: 1250}'`.

**What a user would see.** Many requests fail, and leaders resign.

**What it takes, and how often.** Processors are very short, as with 15 nodes, 120 groups and the lab's proxy on two cores. The previous release fails more requests there.
