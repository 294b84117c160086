# S16. A failed write of the manifest ends a start with a panic

**State:** fixed.

**How it showed.** A test failed each call on Pebble's manifest, its marker and their directory in turn, while the store opened. A failed sync of the directory ended the process with a panic in place of a message.

**Cause.** The fix of [S2](S2-failed-read-drops-keys.md) hid such failures from Pebble only once the store was open. Pebble panics if it cannot sync the directory after it has moved the marker.

**Fix.** They are hidden during a start too, and the start ends with the disk's error (`1e0ce51`).

**Cost.** A start that fails in this way may leave its unfinished manifest behind, since Pebble removes nothing from a broken disk.

**Test.** `go test ./internal/storage -run TestAFailedWriteOfTheManifestEndsAStart` was seen to panic without the fix, and passes with it.
The first reproduction was run again, with `EIO` and with `ENOSPC`. Each failed start gave a message, and the next one lost nothing.

**Review, by models.** A reviewer of S2 wrote the fix. A second reader failed every write and sync in Pebble's directory from some call onwards, for each call of a start, with `EIO` and with `ENOSPC`, on a used
directory and on a blank one. A power cut then kept none or half of what was not synced. No start panicked, the next one always opened, and the used directory had its data.
