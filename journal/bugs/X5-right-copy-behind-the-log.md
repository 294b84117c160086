# X5. A right copy that fell behind the log before any dispute is overwritten

**State:** no fix is possible.

**How it showed.** [S13](S13-wrong-side-leaves-right-behind.md) names the limit. In the simulator one replica is cut off, and the other four all change a value wrongly. The log is trimmed. When the fifth returns, a snapshot replaces its right copy with the wrong one.

**Cause.** A dispute begins only when two hashes of one entry differ. A replica that is behind the log never applies an entry at which they would, so it is on no side, and nothing waits for it.

**Why this form has no fix.** Take two runs. In the first, four replicas wrongly make `fare` "wrong" while the fifth is away. In the second they are sound, and a client has set it to "wrong". In both the entries are then gone from every log and archive,
which is what defines this bug. All five replicas have the same data in both runs. Only the four's running hash differs, and checking that takes the entries that are gone. So every node must act alike in both.

In the second run the fifth replica lacks acknowledged writes, and must take the snapshot before it counts or answers. So it does in the first. There is no right copy to return to, either: the fifth lacks every later write, and those now exist only as the four have applied them.

| Option | Why it is no fix |
| --- | --- |
| Keep every entry until each member has applied it | The log grows without bound while a machine is down, and one dead machine then stops the group. The archive already does this as far as there is room. |
| Keep the replaced data aside for a while | It is a backup of that moment, which clients never see. Nothing will ever tell a node that it is needed, so any limit of time or space deletes it unused. Until then every replica that catches up holds its data twice, with keys that clients have deleted. |
| Ask an operator before each snapshot | The operator sees the same evidence in both runs, and no node would come back by itself. |

None was built. A fault that most replicas share is beyond what replication can mask, and a backup is the remedy.

**Test.** `TestARightCopyThatFellBehindBeforeAnyDisputeIsNotOverwritten` in `internal/core` is expected to fail.

**Review.** A model tester read the argument, and found that it holds.

**What a user would see.** A faulty release's wrong data replaces the last right copy.

**What it takes, and how often.** All the replicas that are up share one fault, and the right one is away for longer than the log and the archive reach. No fix is possible, so keep backups.
