# One mistake of the operator

A model that wrote none of the fixes for disputes, `vouch` or the handshake read the runbook and the code behind it, and tried to lose a write with the
operator's commands and any one mistake. The stagings ran on five real processes over loopback, at `557d01e` and later, and read the writes back. Disputes came from
a bit flipped in memory, or from a release with a faulty `DECR`. Five mistakes did harm. All are fixed.

## Fixed

| Mistake | What happened | Control | Fix |
| --- | --- | --- | --- |
| `drain --force` of the node that stands alone in a dispute, and is right | `keep` refused it as no voter. Once the log had moved on, `add` could not bring it back, since no snapshot is sent. Only the wrong side could be kept. | Without the drain, `keep` gave the right value | A leader removes no voter during a dispute. Script `dispute_removal` |
| `keep` of the wrong side, undone by the runbook | `salvage` overwrote the group in the backup. After the restore in place, a write made since `keep` was on no disk and in no backup. | The backup held it before `salvage` | `salvage` writes a new backup, and only reads the old. `TestAMistakenKeepCanBeUndone` |
| `backup` with a cluster file that has too few groups | It saved one group of two, and said "done". | The right file saved both | It refuses, as do the commands that move replicas. `TestCommandsRefuseAFileWithTooFewGroups` |
| `init` on a rebuilt machine, whose seal had gone with its disk, while the other two holders of a write were down | It elected a leader with the two that lacked the write, which was then lost on all five. `doctor` was silent. | Without `init` the group waited, and the write survived | [Peers keep on disk what they saw](lasting-witnesses.md). `TestInitOnARebuiltMachineLosesNoWrite` |
| Going back to the program of level 1 before `keep`, with three nodes on a faulty release and two on the old program | Its vote made the two right replicas give up their data, and no copy stayed aside. A value of 9 became 8. | With `keep` first it stayed 9 | [Those three no longer make a majority for it](going-back-in-a-dispute.md). `TestGoingBackToLevelOneInADisputeLosesNoRightCopy` |

Letting `keep` name a removed replica was the other choice for the first. That adds a power, and a dispute can be settled with a voter down, so nothing needs the removal.
A salvaged group still lacks the writes made since `keep`. They stay in the first backup, and only a person can merge the two.

## What held

| State | Mistake | Outcome |
| --- | --- | --- |
| A dispute | Wipe one of two right nodes, and run `init` on it; then `backup`, `balance` and `finalize` | `finalize` refused. `keep` of the other right node mended all five |
| A dispute is settled | `keep` again; `keep` of the other side, with either number | Nothing changed |
| `keep` is half done | Kill all five and delete their seals; then `keep` the other side | Refused. The first order was carried out |
| `keep` is done, with two wrong nodes down | Wipe the kept node, and start those two | The right value and a later write survived |
| Three nodes hold a write, and are down | `init` in another directory, and serve from there | Distrusted, by the old seal |
| The same | Delete a segment of the log, then `vouch` | Refused |
| The same, after reboots | `vouch` for an emptied node that has been started once | Refused |
| The same | `drain --force` of a holder, `move-leader`, `keep`, `backup` | None did anything |
| Healthy | `init`, `restore` or `vouch` on a directory in use; `init` or `restore` on one with data; `vouch` or `serve` on another node's | Refused |
| Healthy | `restore` on one wiped node | It and its peers refuse each other |
| Healthy | `drain` with a file that says `replicas = 3`; `backup` over a backup | Refused |

A backup taken during a dispute holds the answering side's data, and now warns of that. A node that is wiped during a dispute [still counts for its side](going-back-in-a-dispute.md#a-wiped-member-still-counts),
as one that is down does. **Not staged:** mistakes on full disks, with `key`, and during a `replace` that a dispute interrupts.
