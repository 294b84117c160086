# X6. Evidence that a disk is old is forgotten

**State:** partly fixed.

**Found by** a model that read the journal for what earlier fixes had left. No loss was staged.

**How it showed.** A disk that had been shown to be old counted as merely suspect once its `DOUBT` file was deleted, so it could be one of a unanimous quorum's majority.

**Cause.** A missing file was taken for one that held no evidence, although a damaged one already counted as evidence.

**Fix.** From level 4, a missing file counts as evidence if some replica is suspect and has run, since a start has then written the file.

A node also kept only 32 of the jumps in its count of syncs, so overlapping doubts could lose the one that showed a rollback ([K4](K4-restarted-witness-and-vouch.md)). Three rules had been tried for which to keep, and each had a gap.
Now none is dropped while a replica is in doubt. At 1,024, the dropping itself counts as evidence.

`vouch` for a directory without a seal now heeds any later seal of its name and cluster file, even if the two directories have no key in common (O4). It says which seal to delete if that was a namesake's.

**What is left has no fix.** A start cannot heed such a seal. The machine holds just what it would if two clusters with one file and different keys shared it, and the manual asks for a new key for each new cluster.
Each would then call the other's sound disk old. Below level 4, a log whose last frame was wiped is byte for byte one that `3f89889` wrote without that frame (S14).
In both, the disk is one of which nothing shows that it is old, so a loss takes [X2](X2-three-old-disks-that-nobody-saw.md) or [C8](C8-vouch-for-an-old-disk.md) as well.

**Cost.** A sound replica in doubt counts as old if its file is deleted, or if it starts 1,024 times without a seal, until a leader proves it or an operator accepts the loss.

**Test.** `TestDeletingTheRecordOfDoubtMakesNoOldDiskCount`, `TestTheSkipThatBeganASecondDoubtIsKept` and `TestSkipsThatAreDroppedInDoubtCountAsEvidence` in `internal/storage`.
`TestADirectoryThatWasLeftForOneWithAnotherKeyIsOld` demands the refusal, and marks the start as expected to fail.

Each was run with its fix taken out, and failed:

| Taken out | Test | It said |
| --- | --- | --- |
| A missing file counts | The first | `no replica is known to be old any more` |
| No skip is dropped in doubt; 32 are kept, the oldest or the middle giving way | The second | `... is not among the skips`, and `the skip that might show it to be old ... is forgotten` |
| The dropping counts as evidence | The third | `only the replica that was in doubt should be old` |
| `vouch` heeds a seal with another key | The fourth | `vouching gave <nil>, want a refusal` |

**What a user would see.** An acknowledged write is lost.

**What it takes, and how often.** As in X2 or C8, where the only evidence was the seal of another directory that has no cluster key in common with this one, or a last write that was wiped below level 4. No fix is possible for those.
