# Going back to level 1 during a dispute

*This design [has been deleted](one-level-back.md), but for the reading of what it stored.*

Since `49cba21` the first choice below has been reversed: a directory in dispute bars the old program until `keep`. See [S7](bugs/S7-going-back-in-a-dispute.md),
which also says what became of the two tests. The rest of this page describes `f3c4fdb`.

## The problem

[The way back is always open](way-back.md), and the program of level 1 rebuilds a replica that a majority outvotes. A [reviewing model](operator-mistakes.md) put a faulty release on three
nodes of five, and went back before `holdfast keep`. The three outvoted the two right replicas, and nothing stayed aside.

## The choices

| Option | Outcome |
| --- | --- |
| Mark the directory, so that the old program refuses it | No. It closes the way back. |
| Each replica that learns of a dispute links a copy of its data aside | Chosen, and at first thought to be enough. It is not: in the staging the right replicas run only the old program, never learn of the dispute, and so keep nothing. It saves a right minority that runs this program. |
| Fetch a copy from the members that run the old program | No. That program gives its data only while it leads, and the copy would need room. |
| Leave a `CONDEMNED-N` file that only the old program obeys | No. It would choose the old program's side, which may be the wrong one. |
| Store the running hash under a random mask that only this program removes | Chosen as well. After going back, each masked replica agrees with nobody. With no majority, the old program deletes nothing. |
| Mask in every dispute | No. Where all members keep a copy, the old vote destroys nothing for good, and it usually rebuilds the wrong replica. With masks that one could go on answering. |

So a replica masks its hash only while it differs from a member whose link is not known to be of level 2. It decides that whenever its record of the dispute changes.
Members of the old program that make a majority among themselves still outvote a masked replica, which has its copy aside.

The mask is the last eight bytes of the group's root record, and so is written in one batch with the hash. The old program ignores those bytes, and drops them when it first writes,
which is just when the masked hash becomes its own. Reads, snapshots and comparisons in this program all see the true hash.

The copy is made by the group's goroutine under a temporary name, and renamed when it is whole. A start makes one that is missing. Neither precaution is taken once the directory is at level 2.

## What it costs

- A masked replica that has gone back differs for good. While some have gone back and some have not, the rest may lose their majority and refuse requests.
- With no majority the old program keeps a wrong replica too, which answers if it leads. It may also overwrite a right replica that lags, by an ordinary snapshot.
- A copy holds the data as the dispute began. It takes no room at first, and up to the size of the group as the tables are rewritten. If it cannot be made, the node logs an error and goes on.
- A replica that goes back before it has heard of the dispute has taken neither precaution.

## A wiped member still counts

The reviewer doubted that a member which is wiped during a dispute should count towards its side's majority. It counts for what it showed: an independent copy made the same data of the
same entries, and losing that copy afterwards does not make the others wrong. A member that is down counts in the same way. If its side later comes apart, it counts for neither part, and
`keep` refuses to name it. We found no wrong answer that the wipe allows and a crash does not, and changed nothing. The script `dispute_wiped` holds this.

## How it is checked

`TestGoingBackToLevelOneInADisputeLosesNoRightCopy` is the reviewer's staging, and needs the mask. In `TestACopyThatLevelOneOutvotedCanBeSalvaged` the right nodes run this program.
The old vote does overwrite them, and `salvage` brings the value back. Both use the real program of level 1. `internal/storage/goingback_test.go` covers restarts.
