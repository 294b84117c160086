# O44. A rejected copy waits for a named one that has been removed

**State:** fixed.

**How it showed.** At `d1623d5`, case 30 of `TestRivalOrdersAmongFaults` ends with "has not recovered within 10s". The learner `n2` refuses a snapshot every second, for as long as the run lasts.
The other replicas go on. No check found a loss or a wrong answer.

**Cause.** A rejected copy takes a snapshot only from the copy that `keep` named, unless that one is no voter. `namedCopy` judges that by the replica's own applied list of members.
A replica that is behind the log gets a newer list only with a snapshot, so each waits for the other.

| Time | What happens |
| --- | --- |
| 7.27 s | A verdict has named `n5`, and rejected `n2`. `n2` has been removed, and its log ends at 281. Its list, of index 280, has `n5` as a voter |
| 8.19 s | `n2` is added again, and needs a snapshot |
| 8.33 s | `n5` is removed. `n2` hears the new list, but cannot apply it |
| From 8.73 s | `mayCopyFrom` still takes `n5` for the named copy, and `n2` refuses every snapshot from `n1` |

The fault is older: the staged test shows it at `fb9de24` too, and `namedCopy` is the same at `3f89889`. Case 30 passes at `fb9de24`, where it draws no removal of `n5`.
In the staged test the replica that waits is a voter, so the group can bear one failure fewer.

**Fix.** `namedCopy` goes by the list that the node has heard, if that is newer than both the replica's own and the verdict. Only committed lists are announced.

A first form trusted the heard list at any age. But that list may date from before the verdict, at a time when the named node had been removed and not yet added again.
The replica would then have taken a snapshot from another kept copy, while the named one was a voter.

**Cost.** None.

**Test.** `go test ./internal/core -run MissedTheNamedOnesRemoval` fails without the fix, as did case 30.

**Review.** A model made the trace, and another the fix.
