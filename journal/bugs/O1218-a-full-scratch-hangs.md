# O1218. `rewind` and `restore-tags` never end once their scratch directory is full

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** Each took a core, printed "no space left on device" 25 times a second, and ignored Ctrl-C.

**Cause.** Pebble tries a failed flush again for ever, and holds the writer up meanwhile. The import's ledger was opened in the same way.

**Fix.** All three open Pebble through `storage.ToolDB`. It lifts Pebble's stalls and makes writers wait for a flush itself, so the first failure in the background fails every change. The command then ends, and deletes its files.

**Rejected.** Ending the process from Pebble's listener is shorter, but leaves the full directory and the claim on `--out` behind.

**Cost.** A lock for each change. Writers no longer wait for compactions.

**Test.** `TestAToolsDatabaseFailsOnceItsDiskIsFull` in `internal/storage`.
