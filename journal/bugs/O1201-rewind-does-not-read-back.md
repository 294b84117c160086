# O1201. `rewind` says "done" for a backup that nothing can read

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** With the value of [O1200](O1200-arm64-spoils-a-large-chunk.md), `rewind` on arm64 exited with 0, and `verify` then refused its backup.

**Cause.** `backup` checks each stream against its sender's checksums. `rewind` wrote its own streams, and took the manifest's checksum of whatever came out.

**Fix.** `rewind` reads each file back from where it was saved, and decodes all of it. `salvage` did so already, though the tester read otherwise, and the two now share `saveSnapshot`.

**Rejected.** Checking the stream on its way out would save a download, but would not show what the storage holds.

**Cost.** A rewind reads its result once.

**Test.** `TestASnapshotThatCannotBeReadBackIsNotSaved` in `internal/admin/backup` tests the shared function. No test spoils a whole rewind, since that took the codec's bug.
