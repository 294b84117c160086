# A frozen machine counts as rebooted

## The problem

A virtual machine that is restored with its memory has a seal that matches its disk, and has forgotten all that it promised after the snapshot ([C3](bugs/C3-earlier-process-votes.md)).
It also has its links' old keys ([N222](bugs/N222-restored-memory-accepts-replays.md)). We had argued that a restore looks like a pause, and that a pause must be served.
A model auditor answered that a pause may cost time, so a freeze of the whole machine may be treated as a reboot. Two limits remain. `SIGSTOP` must cost no trust, and a step of the wall clocks must stop no connected majority.

## What shows a freeze

| Sign | Used | Why |
| --- | --- | --- |
| A peer's monotonic clock has run on, and this one's has not | Yes | Neither `SIGSTOP` nor a step shows it. Its wall clock must have run on too, so that one clock that leaps accuses nobody. |
| The same, across a restart of that peer | Yes | Only if its two clocks kept in step. A node that moves to a machine with a longer uptime would otherwise accuse all the others. |
| The kernel's count of the time suspended | Yes | It covers hibernation, which peers cannot see, since the monotonic clock counts it. |
| The wall clock leaps | Not alone | The audit proposed it, but a step looks the same, and stepping three clocks would stop a group. It counts beside a peer that rebooted and was proven unseen, whose clocks can say nothing. |
| A heartbeat says that it held an echo for longer than has passed | No | It needs no state, but the first heartbeat from the thawed machine erases it. |
| A generation ID | No | By the audit's account Linux does not expose one. |

The measure is a lower bound on the node's own clock. It starts from the stamp that a heartbeat echoes, and grows by 97% of what the peer's clocks count. No delay of a packet can raise it.
One peer's word is enough, since in a group of three a majority has only one.

**The threshold is ten seconds.** It was five at first. Four tests of TTLs stop a leader for ten seconds and demand an answer from that same process, one of them in a bare majority. They pass because of the 3% for drift.
A fifth test freezes four voters alike, lets them serve, and brings the last back later. So a leap of the wall clock is forgiven once every group has had a leader two seconds after it: a restart would undo nothing by then.

## What the node does

It could have lowered its trust and made new keys in place. But the seed of its keys, its process's ID, its packet numbers, the serials of its proofs and the holder that the log names were all restored too, and each would have needed an argument.
So the node stops sending, drops its seal, and starts again within the same process of the system. Everything that is known about reboots then holds. It takes no new format, and works before `finalize`.

Two things were missing from that, and the audit's design had neither.

- **It may speak before it hears.** A restored leader can send appends before any heartbeat reaches it. So a node ignores Raft's messages and the answers to polls from a peer that has echoed none of its heartbeats for ten seconds.
  Ignoring every message was rejected on paper, since a removed node gets no echo, and must still hear of its removal.
- **It may write before it hears.** The test of that first rule failed with `n1 applies entry {2 8} where another replica applied {2 8}`. The leader had filled an index a second time in its own log, and Raft takes such entries for equal.
  An old disk is a prefix of the truth, but this one is a fork. So it cuts such entries from its log ([C601](bugs/C601-a-restored-leader-forks-its-log.md)).

**Our first cut was wrong.** It took all the leader's uncommitted entries, and marked the replica as empty since some might have been committed early. Case 880 of `TestSlotsMoveAmongFaults` then froze a leader beside two
lost disks, and the group waited for `--accept-loss`. A mere freeze had become a third loss. Now it cuts only what it made after its wall clock leapt, and its own copy of those counts for no early commit.
It cuts them all only if a peer shows that it was really restored.
That left a fork whenever the wall clock stood still too, so it has since come to [hide the entries that it must keep](bugs/C601-a-restored-leader-forks-its-log.md), and to cut all others.

## Cost

- A freeze of ten seconds closes the node's connections, and can lead to [the wait after reboots](bugs/X38-waits-after-reboots.md). So can one peer both of whose clocks leap ahead by that much, which restarts all that hear it.
- After a step of ten seconds ahead, a leader's copy counts for no early commit until its node's groups have settled, which takes two seconds.
- After ten seconds without contact, and after a restart, the first appends or acknowledgements may be dropped and sent again.

## What was shown

| Where | Result |
| --- | --- |
| `TestRestoredMachinesUnderFaults`, a copy of a process put back among paused, restarted and badly linked peers | 150 cases, no failure |
| `TestFrozenMachinesLoseNothing`, any voters but one frozen under load | 150 cases, no failure |
| `TestPausesAndStepsAreNoFreeze`, a bare majority under pauses, steps, drift and delays of 12 s | 150 cases, no failure |
| Real processes whose monotonic clock the lab stops: `test/operations`, and the promise check's `frozen` schedule | The node starts again with no seal, and makes no majority. After `SIGSTOP` and a step it does. |

No virtual machine was restored or suspended, since none was at hand. The memory of a process goes back only in the simulator.

## What a tester found

A model tester froze real nodes 22 times through the lab's clocks, and lost none of 24,422 acknowledged writes. 106 SIGSTOPs under load, steps of the wall clocks and stalled disks raised no false alarm.
Two freezes went unnoticed, and belong to [C3](bugs/C3-earlier-process-votes.md): a node that was killed before it had heard a peer, and a machine that was frozen while its process was down. No real virtual machine was restored.
