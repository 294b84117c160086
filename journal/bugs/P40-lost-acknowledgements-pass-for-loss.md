# P40. Acknowledgements that a relay drops make a sound link look lossy, and a leader hands over

**State:** fixed.

**How it showed.** In case 457 of `TestSchedulesOfSickHosts`, on `7a42bb0a`, one of 900. The leader n2 had only n3 and n6 for its majority. Its link with n6 lost nothing, and jumped between 1 and 290 ms, often within a second.
At 27.2 s it handed over to n6 for `poor-paths`. That breaks promise 5's "the leader stays". Every write of the check was served, and the audit found no wrong answer.

**Cause.** A jump in delay makes a gap in the heartbeats, and the guard counts gaps only against a direct link that keeps losing packets. This one seemed to, for six seconds.

| Time | What happens |
| --- | --- |
| About 21 s | A burst from n6 arrives by the direct link. n2's best path back is through n4, so its acknowledgements go that way, just as that path goes bad |
| 21.4 s | n6 has no word of 556 of those packets, and never gets any. Each word of an acknowledgement is quoted four times, and a burst uses those up between two heartbeats |
| Until 27 s | The link is nearly idle, so the burst outweighs all later packets. The measured loss fades only from 32% to 8% |
| 26.9 s | Two jumps have made gaps. n2 takes n6 for `Intermittent`, and earlier spells have left it little patience |

The first guess was that packets which were only late counted as loss. They do, but their acknowledgements took that back within half a second.

**Fix.** `link/requote.go`. While a peer reports over 3% loss, each regular heartbeat quotes again the words that only relays were given. Those heartbeats always take the direct link.
In case 457, a trial of this rule brought the measured loss back to zero within 0.2 s.

Any change of timing draws the simulator's cases anew ([T3](T3-simulator-passes-by-luck.md)), so each design was also judged by how many other schedules of sick hosts changed their trace.

| Design | Case 457 | Other cases changed |
| --- | --- | --- |
| The guard ignores a gap in which no heartbeat is missing | Passes, but is drawn anew from 12.8 s, and the false loss remains | 2 of 19 |
| Quote again whatever the peer reports | Passes | 4 of 19 |
| Quote again only full words, or only words that were never quoted directly | Fails | 2 of 19, and 0 of 29 |
| Quote again on a report of loss, unless the direct link back is cut | Passes | 6 of 29 |
| **Quote again on a report of loss, if the direct link back is sound** | Passes | 3 of 29 |

The chosen rule does nothing if both nodes measure a false loss of over 10% at once. That could not be staged, with or without the fix: with bursts of 300 to 3,000 messages in both directions as the relay failed, no false loss was left after two seconds.

**Cost.** 2 KiB for each peer, and about nine bytes for each word that is quoted again. The format is unchanged.

**Test.** `go test ./internal/link -run ARelayDrops` measures a loss of 9 to 10% in six of its eight seeds without the fix. It fails alike at `7f1ec8e1`, so the cause is older than that.

**Review.** A second model read the fix, ran its test with it and without, and accepts it. It repeats only bits that are set, within the usual size of an acknowledgement, so it cannot acknowledge a packet that did not arrive.
A word counts as told once it has left by the direct link, so the false loss remains if that one packet is lost too, or if the direct link back is not sound.
