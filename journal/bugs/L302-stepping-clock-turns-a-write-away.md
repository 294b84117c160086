# L302. A leader whose wall clock keeps stepping turns a write away until it is too late

**State:** partly fixed.

**Found by** the simulator, in case 28 of `TestBlockedClientsUnderFaults`. A model traced it. It was not staged on real processes.

**How it showed.** A write to a connected majority ended as `UNKNOWN`, on links of up to 290 ms. No leader changed, and no rate was cut.

| Time | What happens |
| --- | --- |
| 22.51 to 24.01 s | The wall clock of the leader, n1, steps six times |
| 22.90 s | The write reaches n1 from n5, and is turned away |
| 23.45 and 24.18 s | So are its next attempts, through n2 and n3 |
| 25.08 s | The fourth arrives through n4, and is taken |
| 25.47 s | The write has had its deadline. Its answer comes 24 ms later |

**Cause.** A step may mean that the monotonic clock was frozen, so the leader knows no latest time until a majority has answered a later heartbeat. Meanwhile `propose` in `core/leader.go` refuses its draft.
That was traced for the first attempt, and the other two also came within a round trip of a step. The origin takes each refusal for a bad way, and tries a longer one. That rule is older than the changes of timing that drew this case.

**Fix.** The leader keeps such a write among those that wait for the time (`awaitDate`), and proposes it as soon as it can date an entry. On links of 290 ms, one step used to cost a write 0.9 s, and now costs up to 0.3 s.

**What is left** is a clock that goes on stepping, more often than once a round trip, for about as long as a request may take.

**Left to try.** Such a leader could hand over. To date the write by the last known bounds was weighed and not built: after a freeze they would refuse a right ID as dated ahead.

**Test.** Without the fix, `TestALeaderWhoseClockStepsForAWhileCostsNoWrite` in `internal/core` failed with `n2 answered ["SET" "k" "v"] with "-UNKNOWN ..."`. Case 28 has lost its mark.
`TestALeaderWhoseClockKeepsSteppingCostsNoWrite` is expected to fail. Both are simulated.

**What a user would see.** A write to a connected majority ends as `UNKNOWN`.

**What it takes, and how often.** The leader's wall clock steps more often than once a round trip, for two seconds or more.
