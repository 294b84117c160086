# Witnesses that outlast a restart

*Partly overturned: `init` gives no trust ([C1](bugs/C1-init-on-a-rebuilt-machine.md)), and a witness's record outlasts its peer's reboot ([C4](bugs/C4-witness-stops-recording.md), [K4](bugs/K4-restarted-witness-and-vouch.md)).*

2027-01-05. It closes a hole that [operator-mistakes](operator-mistakes.md) found, and extends the witness of [vouching](vouching.md).

## The problem

`init` on a rebuilt machine, whose seal has gone, makes an empty node that is trusted. With two nodes that lag, it elected a leader while the other two holders of a write
were down, and the write was lost on all five. `restore` of the founding backup does the same. Peers knew how far they had seen the node's count of syncs get, but only in memory.

## Options

| Option | Why not, or why |
| --- | --- |
| A node from `init` distrusts itself if a peer's log is further along | It cannot tell itself from a founder that starts late, so three sound nodes could be left waiting for all five. |
| `init` asks whether the cluster is running | The runbook founds one machine after another, and peers that are down say nothing. |
| A witness keeps the count on disk, and sends it as it sends the one in memory | The count may be from the peer's *present* process, which takes any count above its first for a rollback. Each restart of a witness would accuse sound nodes. |
| `init` starts the count from the clock, so that each life has its own range | It rests on the clock of a machine that has just been rebuilt, and on a rule that earlier programs lack. |
| **A witness keeps the count on disk, and accuses only a peer that reports a lower one** (chosen) | No message changes, and an accused node may run the earlier program. |

The file is `WITNESS`. A count is written, off the loop, when it has risen by half: at 2, 3, 4, 6 and 9, and under 40 times in a million syncs.

## Why no sound node is accused

The record is a count that the peer really reported, and a sound node's count never falls.

| Case | Outcome |
| --- | --- |
| The peer rebooted, was doubted, or was wiped and given to `serve` | Its count jumps up, to the clock's microseconds. |
| The peer is a founder that starts late, or a replacement | There is no record. A node's number is never given to another. |
| The cluster was restored | `init` and `restore` begin with no record. |
| The witness was rolled back, or its file is lost or damaged | Its record is lower or absent, so it accuses less. |
| The peer's count did fall | It must be proved, once. The record follows the new count as soon as that moves. |

## What failed

We expected a prompt write to be enough. The reviewing model's test still failed in 2 of 6 pairs of runs, and the one failure whose message we kept had lost the write. The test kills the two witnesses just after the
first election, and until then a founder's count is 2, like that of any fresh directory. We took that for the cause, and now a fresh log syncs once, with nothing in it, as soon as a
peer has heard the node without accusing it. That is a second before it may vote. The test then passed 32 runs of 32, unchanged.

The simulator keeps the record, and writes it at once. It does not make the extra sync. The model has no witnesses of either kind.

## What is left

A witness must be in reach, run this program, and have recorded a count above the new directory's. The [guarantees](../docs/guarantees.md#6-an-old-or-empty-disk-costs-time-never-an-answer) list the
cases. A count that has jumped is above every record, so an old disk that an operator vouches for is still caught only by a peer that has not restarted.
