# X6. Evidence that a disk is old is forgotten

**State:** partly fixed.

**Found by** a model that read the journal for what earlier fixes had left. No loss was staged.

**How it showed.** A disk that had been shown to be old counted as merely suspect once its `DOUBT` file was deleted, so it could be one of a unanimous quorum's majority.

**Cause.** A missing file was taken for one that held no evidence, although a damaged one already counted as evidence.

**Fix.** From level 4, a missing file counts as evidence if some replica is suspect and has run, since a start has then written the file.

**What is left,** and was not attempted: overlapping doubts through more than 32 reboots ([K4](K4-restarted-witness-and-vouch.md)), two directories with no key in common (O4), and a wiped last frame below level 4 (S14). Each needs three old disks or a mistaken `vouch` to lose a write.

**Cost.** A sound replica in doubt whose file is deleted counts as old, until a leader proves it or an operator accepts the loss.

**Test.** `TestDeletingTheRecordOfDoubtMakesNoOldDiskCount`. `TestTheSkipThatBeganASecondDoubtIsKept` in `internal/storage` shows the first form that is left, and is expected to fail.
