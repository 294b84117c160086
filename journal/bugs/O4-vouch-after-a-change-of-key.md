# O4. `vouch` accepts an old disk after a change of the cluster key

**State:** fixed.

**How it showed.** A node moves to another directory on its machine, and the cluster's key changes. `vouch` for the directory that it left succeeded, although the newer one's seal was in
the same place, and was ahead. Without the change of key it refused.

**Cause.** Only the key tells a node's other directories from those of a namesake in another cluster. The old directory had the old key, and the new one the new. A start knows both from its key file,
but `vouch` is given none, and a start from an old image has the old file. So the seal was taken for a namesake's, and ignored. The peers' records of a node's count do not depend on the key.

**Fix.** Each directory lists, in `KNOWN-KEYS`, the digests of all keys that its key file has named at any start (`storage/knownkeys.go`). Two directories are one node's if they have known a key in common.
The list of retired keys counts too, which covers a change that was finished under an earlier program.

Heeding every seal of the same name, whatever its key, was the simpler option. It would have a node accuse itself, and remove the other's seal, wherever two clusters share a machine and a cluster file.

Two directories that never knew a common key are still taken for namesakes. That needs a node to start on an empty directory with a key file from which the old key's `retired` line was deleted.

**Cost.** One small file, written at a start if the key file names a new key.

**Test.** `go test ./internal/storage -run 'AfterAChangeOfKey|Namesakes'`. The first failed before the fix.

**Review.** A model that had not written the fix read it, ran its tests, and found no fault. It staged no change of key of its own. A directory with no key yet was another matter; see [O3](O3-vouch-after-init.md).
