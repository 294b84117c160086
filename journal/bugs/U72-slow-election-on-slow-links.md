# U72. An election on links of 250 ms took a second too long

**State:** fixed.

**How it showed.** Once, in the independent check's `failover-single-relay`, on `b119a3b9` with seed 833711120. Ten nodes shared three cores. A leader was killed outright, and 46 writes to the connected majority
ended as `UNKNOWN`. They had begun within about half a second of the kill. Nothing was lost, and no answer was wrong.

| Time | What happens |
| --- | --- |
| 15.07 to 15.23 s | At least eight nodes each wait 70 to 109 ms for a processor. |
| 15.29 s | The leader, n0, is killed. |
| 16.3 s | All four followers give up on it. |
| 17.0 s | n4 is first seen as a candidate, still in the old term. |
| 17.95 s | n4 wins, after a pre-vote and a vote. |

The run's second failover took 0.5 s from the followers' giving up to the new leader, against 1.6 s here.

**Cause.** It is very probably an old fault in the ranking of candidates, which the crowded machine set off. The nodes do not log their ranks, so it was inferred from the times, and then staged.

The network was sound by then, since the catalog elected its leader in 0.5 s at the same moment. But n4 waited one round trip before it campaigned, and spent another on a pre-vote. A candidate does both when one member outranks it, and no other member was seen to campaign.

`goesFirst` in `guard/rank.go` leaves no time to a member whose log cannot win. But it counts as refusals only the voters whose logs are known to be longer. The dead leader's last state names an old end of its log, so it counts as a vote.
A member whose log is shorter than two others' thus seems to have three votes, and has two. It knows better itself, and never campaigns.

That matters only if the member is preferred, and those with longer logs are not. Late heartbeats cost a voter its preference for 2 s, and on links of 250 ms a wait of about 100 ms at each end makes one late.
In a majority that has been connected for ten seconds, all are preferred unless something else is wrong with them, such as a disk. So the check was right to call promise 5 undecided, and not broken.

| In the simulator, on links of 250 ms | Cases | Without a leader, `3f89889` | `b119a3b9` |
| --- | --- | --- | --- |
| The leader crashes | 10 | 1.51 s | 1.51 s |
| Nodes and links first stall at random, for up to 110 ms | 60 | 1.51 to 1.77 s | 1.51 to 1.70 s |
| The links among three followers are late for 0.7 s, and only two of those get the last entry | 10 | 2.54 s | 2.54 s |
| The same, with the fix | 10 | | 1.51 s |

The real run had no leader for 2.66 s.

**Fix.** `goesFirst` counts a voter that is out of contact as a refusal.

**Cost.** A voter that this node cannot reach may still vote for the other, so votes could split more often on partial networks. That is narrower than it first seemed. A replica that could be elected is in contact with a quorum whose logs are no longer than its own.
So the fix changes nothing for a member whose log is at least as long, and matters only for one that is preferred in spite of a shorter log.

**Test.** `TestAnElectionDoesNotWaitForAVoterThatCannotWin` in `internal/sim` is the third row. It fails without the fix, and passes 48 cases of 48 with it. The bug was seen only once on real processes, and has not been staged there.
