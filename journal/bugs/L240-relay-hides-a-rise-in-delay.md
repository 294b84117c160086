# L240. A leader resigns when a failing relay has hidden a rise in delay

**State:** fixed.

**How it showed.** The simulator found it, and a model traced it. At `ab977c13`, in case 572 of `TestSchedulesWithFollowerReads`, `n1` resigned as `stuck` although it kept its majority with `n3` and `n5`.

| Time | What happens |
| --- | --- |
| 153.14 s | The majority's links slow from under 1 ms to 290 ms. `n1` turns to `n4` as its relay to `n3`, and counts the late packets of the direct link as lost |
| 153.38 s | The way through `n4` is cut. The timeout for a resend soon grows to between 0.6 and 1.2 s |
| 153.77 to 154.00 s | `n6` is a quick relay for a moment. The heartbeats' round trip stays at 2 ms throughout |
| 154.33 s | Resends to `n3` begin again |
| 154.384 s | `n3` has made no progress for 1.016 s, and `n1` resigns. A millisecond later the direct link counts as sound, with a round trip of 579 ms |

**Cause.** A follower gets a second and four round trips to take entries. The round trip is that of the heartbeats, or of the direct link if that is sound. A link whose delay has just risen seems lossy until its late
packets are acknowledged, which took 1.25 s here. So neither figure showed the delay. The fixes of L1, L203, L207 and L208 did not cause it: with their rules for loss and delay switched off from 153.1 s, `n1` resigns at the same instant.

**Fix.** While the direct link's delay has just risen by 125 to 400 ms, a follower gets at least a second and one such round trip (`stuckFor` in `guard/leadership.go`). Nothing changes unless a leader is about to resign as `stuck`.

**Cost.** A leader that is truly stuck just after such a rise resigns up to 0.8 s later. The rule never acted in the first 60 cases of each of `TestSchedules`, `TestSchedulesWithFollowerReads` and `TestGrayGraphs`.

**Test.** `TestEntriesGetOneRoundTripOfADelayThatHasJustRisen` in `internal/guard` and case 572 were both seen to fail without the fix. An attempt to stage the fault directly, with one voter as both relays, passed all of 100 runs
without the fix, so it was not kept. Once case 572 is drawn anew, only the guard's rule is tested, and not the link's measurement that feeds it.

**Review.** Nobody has tried to break the fix.
