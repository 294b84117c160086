# L720. Gray links depose the leader of a lossy majority

**State:** partly fixed.

**Found by** [a model that tested real processes](../outside-test-of-speed-work.md). 0.4.0 has it too.

**How it showed.** Three of five voters had steady links of 80 or 150 ms that lost 30% each way. The links of the other two were cut, flapping, slow or lossy, and the relay was on.
Between the tenth and the twenty-third second, a leader among the three resigned for `poor-paths`. No write to them failed. That breaks promise 5, since such links count as connected.

**How often.** Two random graphs showed it, in 2 of 14 tries. In 0.4.0 they did in 2 of 12. With the other two voters dead, no leader changed. In the simulator, 13 of 1,000 such graphs showed it.

**Cause.** There are several. In each, a quick relay through a gray node is held against the direct link.

| Cause | State |
| --- | --- |
| The relay fails. The direct link's next heartbeat is 150 ms behind, and one or two more are lost, which makes a gap | Fixed: a gap allows for the direct link's delay |
| The relay passes only tiny packets, so the peer counts as pinched | Fixed: not while the direct link loses under 42%, and passes larger ones |
| The relay outruns the direct link, which then seems to have outages | Fixed as [L802](L802-a-jump-in-delay-passes-for-an-outage.md) |
| A relay that is too poor to use still sets the time by which a copy must arrive. The direct link then gets no copies, and entries take over a second | Open |

With the first and third fixes, 8 of 700 graphs showed it, against 11. With all three, 1 of 300 graphs of a slightly different staging did.

**Left to try.** [A patch](../spikes/copies-on-a-slow-best-path.patch) for the last cause lowers the marked test's rate from 10 of 24 cases to 7 of 48. It was neither screened nor timed, and would probably also stop the copies on a quick, lossy link while a slower relay is in use.
Leaving out only the relays with smaller packets ended the waits of entries, but 21 of 48 leaders still resigned, for a reason that we did not trace.

**Test.** `TestGrayLinksDeposeNoLeaderOfALossyMajority` in `internal/sim` is marked. `TestAFailedRelayMakesNoGapOnASlowLossyLink` and `TestAPinchedRelayIsNotHeldAgainstALossyLink` test the first two fixes.

**What a user would see.** A leader inside a connected majority hands over. No write was seen to fail.

**What it takes, and how often.** That majority's links take 80 ms or more and lose 30%, and the other voters' links are gray. A quick relay must pass only small packets. It showed in 1 of 300 such simulated cases.
