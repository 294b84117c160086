# K900. A fall in delay lets a fast leader end a TTL early

**State:** fixed. It was never released.

**How it showed.** The fix of [K710](K710-a-rise-in-delay-is-counted-twice.md) gave it up knowingly, and the manual's promise was weakened to match. Staged, with a leader whose clocks both gain 2.5% while 250 ms of delay goes away, a lock ended 234 to 237 ms early.

**Cause.** A TTL began at the leader's own count, and ended by the count that its voters' heartbeats confirm. A voter's reading is as old as its heartbeat, so it gains at once when the delay falls. That gain confirmed the leader's.

**Fix.** A TTL begins at the latest reading that any voter may have reached: that of its newest heartbeat, plus the longest that this can have been on its way (`findLead` in `guard/stopwatch.go`). It ends by the readings alone.
So the uncertainty is paid once, by the TTLs that begin while it lasts, and no count loses anything for good.

- The bound on a heartbeat's delay is the least that it and the earlier ones allow, with 3% for drift. Jitter and short spikes therefore hardly raise it.
- A member's lead counts up to the election timeout. The rest, and all of a silent member's, is taken off its reading.

| Rule, simulated | Early, in the staging | Late after five spells of 280 ms of delay | Or of jitter |
| --- | --- | --- | --- |
| K710's | 237 ms | Under 50 ms | Under 50 ms |
| Take every lead off the reading, the mildest form of keeping the largest flight | At most 30 ms | 1,393 ms | 713 ms |
| Begin a TTL after the lead | At most 30 ms | Under 50 ms | Under 50 ms |

**Cost.** A TTL can be up to 300 ms later if it begins while the way to any one voter has been slow for seconds, and a failover can add as much again. K710's test passes unchanged.

**Rejected, on paper.** Taking only a majority's lead would spare TTLs a slow minority. But that minority confirms the count once the others die, which one case of the test stages.

**Wrong guesses.** The first test healed the links at once and let the leader gain afterwards, and passed without the fix: a voter saves up no lead. The gain must come with the fall.
And `PTTL` first took the lead off too, which made it up to 48 ms short in four tests of stopped clocks. It goes by the leader's own count, as before. So beside such a leader it can overstate what is left by the lead, though the TTL itself is kept.
The lead still reached it through the last entry's margin, and then through rounding. The simulator's schedules showed both, the first in some 300 cases. No key went early in them.
A read's `PTTL` may now exceed a new key's TTL by the lead, since the key will last that long. One that is part of a write still has the lead taken off.

**Test.** `TestAFallInDelayLetsNoFastLeaderShortenATTL` in `internal/core` failed before the fix, and catches three mutants in `core_ttl.rules`. `TestSpellsOfDelayDoNotAddUpInATTL` and `TestOneVerySlowFollowerMakesATTLLittleLater` bound the lateness.
The lab cannot speed up a monotonic clock, so no real process has shown the bug. [K901](K901-clocks-that-make-up-for-a-stop.md) remains.
