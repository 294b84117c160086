# L710. On slow links, a new leader of a bare majority resigns after a second

**State:** open.

**Found by** the promise check, in one of three runs of `failover-many-direct` on a machine whose processes waited 30 to 44 ms at a time. Six runs of the other failover schedules passed.

**How it showed.** Links took 250 ms, one node of five was dead, and the leader was cut off. n2 was elected in two groups and the catalog within a millisecond. In two of the three n4 never backed it, so it resigned after 0.9 s, and n3 was elected 0.8 s later. No answer was wrong, but the leader changed inside a connected majority.

**Cause.** That run was not traced. Each of the two groups skipped a term, which suggests that n4 stood for election itself after voting for n2. We do not know whether 0.4.0 does the same.

One fault gives just those signs. `Election.awaitingWinner` waits only for a candidate whose log could win. If the winner's first entry arrives before the update that tells of its victory, the voter's log is longer than the winner's last state shows, so the voter stands at once.
In a script that delays the update by 40 ms, the winner resigns after 0.9 s. **This may not be what was seen.** The entry and the update usually share a packet, and that schedule loses none.

**Left to try.** [A patch](../spikes/winner-whose-entry-comes-first.patch) of one line cures the script, and passes the tests of `guard` and `replica`. It has not been through the simulator's screen.

**Test.** `TestAVoterWaitsForAWinnerWhoseEntryOvertakesItsNews` in `internal/guard` is marked. `TestPromises/failover-many-direct` is not, since the bug showed there only once.
`TestABareMajorityOnSlowLinksElectsOnce` stages that run in the simulator, with stalls of up to 80 ms. It showed in none of 300 cases, nor in 1,800 with one group and shorter stalls, nor in 500 with a loss of 10 or 20%.

**What a user would see.** A failover takes 1.7 s longer, and the leader changes twice.

**What it takes, and how often.** Links take 250 ms, only a bare majority is left, and its hosts stall for tens of milliseconds. It was seen once.
