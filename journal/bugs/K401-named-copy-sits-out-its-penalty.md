# K401. A named copy sits out its penalty before it rebuilds the others

**State:** open.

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

**What was tried.** No fix was tried. It would change the timing of elections, and there was no time to run the whole simulator on that.

**Left to try.** Let the penalty end at `shortUntil` for a named copy that others wait for. Or let the named copy send its snapshot as a follower, which would also mend [N214](N214-named-copy-waits-for-a-census.md).
If a minority was kept, writes wait for the rebuilding; that form was not staged.

**Test.** `TestANamedCopyThatLeftForPoorPathsRebuildsPromptly` in `internal/sim` is expected to fail, and so is case 82. The mark covers only a copy that answers nobody,
after the named one has left for poor paths, and for one more second.
