# K401. A named copy sits out its penalty before it rebuilds the others

**State:** fixed.

**Found by** the simulator, in case 82 of `TestADivergentReplicaIsRebuilt`. A model traced it. It was not staged on real processes.

**How it showed.** `group 0: n5 still has wrong data`, five seconds after `keep`. That copy was rejected and answered nobody, and the group went on serving.

| Time | What happens |
| --- | --- |
| 6.918 s | The faults have just ended. The verdict names n2, the leader, and rejects n5 |
| 6.931 s | n2 resigns for the poor paths that it has had, and n3 is elected |
| 12.118 s | The test's time is up |
| 12.184 s | n3 hands the lead back to n2 |
| 12.218 s | n5 has been rebuilt |

**Cause.** Only the named copy may rebuild a rejected one, and it must lead to do so. A leader that leaves for poor paths may not campaign for four seconds and twice its widest round trip.
That penalty gives way if nobody else can be elected, but not if nobody else can send a snapshot.

**Wrong guesses.** The idle hashes of X16, the terms of X29 and the accepted losses were suspected. The staged test shows the same wait at `4fc21d22`, before all of them.
Case 82 has the same resignation there, but just before the faults end, and the lead returns after 4.05 s, which is in time.

**Fix.** The penalty of a named copy that others wait for ends as soon as its paths have been good for two seconds, though not before a successor has had its time (`pardon`).

**Cost.** Some faults show only under the lead, as when heartbeats pass and entries do not. A copy with such a fault leads once more before it serves the whole penalty: one that leaves for poor paths again within half a minute is not pardoned.
That wait is deliberate, since its group would otherwise spend most of its time under a leader that cannot commit.

**Test.** `TestANamedCopyThatLeftForPoorPathsRebuildsPromptly` in `internal/sim` and case 82 showed the bug before the fix, as `n5 still has wrong data`, and have lost their marks. Every eleventh case of the sweeps of disputes passed.
`TestAPenaltyForPoorPathsIsPardonedButNotAfterARelapse` in `internal/guard` has the relapse. All repeat exactly. It was not staged on real processes.
