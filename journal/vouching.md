# Vouching, and the seals that a node leaves behind

*Partly overturned: a seal on a volume never vouches ([P1](bugs/P1-lasting-seal-vouches.md)), `vouch` refuses a torn last write ([S14](bugs/S14-vouch-accepts-damaged-last-write.md)), and disks that are known to be old wait for `--accept-loss` ([C2](bugs/C2-known-old-disks-elect.md)).*

2027-01-05. It narrows `vouch`, and closes a hole in the seal of [restart-trust](restart-trust.md).

## The problem

A reviewing model lost an acknowledged write three ways at `a71f69c`, on real processes, with the shipped commands:

1. After a power cut, one bit of a log was flipped. `vouch` set the damaged segment aside, cleared the doubt and exited with 0.
2. `vouch` moved the count of syncs to the present time, past anything that a peer had seen, so the peers' witness could never fire.
3. A node was served from a copy at another path, and later from the first path. The seal is named after the path, so the old one still matched.

The first two have one cause. The log has one flag, `Suspect`, for two different things: *nothing says that this disk is whole*, and *something
says that it is not*. A person can answer the first, and `vouch` cleared both. Our own `TestDoubtIsDurable` required it to.

## What vouch may overrule

| Option | Why not, or why |
| --- | --- |
| Refuse if this run finds damage | The unit file starts `serve` at boot, which sets the damage aside first. The usual order would still lose the write. |
| A file that says "do not vouch" | It fails open: when it is lost or damaged, when the earlier program met the damage, and when peers overrule a seal. |
| A third flag in the log | The earlier program could not read the log, so it would have to wait for a level. |
| Remove `vouch` | One dead machine and two reboots would need a restore from a backup. |
| **A file that lists what lacks only a seal** (chosen) | Whatever it does not list is refused. It names the log's epoch, so a doubt raised by the earlier program voids it. |

The file is `DOUBT`. `vouch` reads the log and the seals before it recovers anything, so a refusal leaves every file as it was. There is no `--force`.

## The witness

Our first thought was that `vouch` should simply not move the count. That passes the reviewer's script, and fails in the runbook's order: `serve` has
already moved it, at boot. Without any jump, each start adds a sync, so a disk that is a few syncs behind soon passes what its peers saw.

So the count still jumps, and the node remembers the range that it *skipped*. No process of this log had a count in that range, so a peer that saw one saw a
newer copy. An honest disk is never accused. A peer remembers only the last process that it heard, so the node writes the finding down at once, and
`vouch` refuses from then on. The simulator has no `vouch` and passes no skips; they are tested in `guard`, in `storage` and on real processes.

## Seals left behind

| Option | Why not, or why |
| --- | --- |
| Name the seal after the cluster and the node | An upgrade or a downgrade would look like a reboot, or leave the other name valid. Two clusters from one file would share seals. |
| The directory remembers its seal, and a copy removes it | It misses a node that was started on an *empty* path by mistake, was rebuilt there, and then went back. |
| **Keep the name; read all the node's seals, believe the furthest, and remove the others** (chosen) | It covers both, and the seals that the earlier program left. It looks in the present seal directory, and in the one that `DOUBT` remembers. |

A namesake in another cluster is told apart by the key that its directory recorded. Reading for relatives found three more:

- `init` on a wiped node made a trusted, empty voter. Refusing would break the contract, and the founding of a new cluster on old machines. If the old seal
  is there, the replicas now start as after a reboot.
- `--seal-dir` inside the data directory made every old copy trusted. It is refused, through links too.
- Vouching for a copy while the node ran would have removed the live seal. A running node now holds a lock on its seal.

## What it costs, and what is left

- A disk that is whole can be refused. If a node starts before its volume is mounted, the empty directory moves the seal, and the real disk then looks old.
  Nothing says whether the node acknowledged anything meanwhile. The same holds for a node that was already suspect when it was upgraded. Peers can still prove either.
- After a reboot, damage to the last frame looks like a torn write, and a log that was cut short looks whole. Only the peers' witness catches those.
- A seal on another machine cannot be reached. Nor can one that nothing points to: the node moved to an empty directory and another seal directory at once,
  or changed its seal directory under the earlier program or at the very restart that upgraded it.
