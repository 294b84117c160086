# S20. A failed close ends a node with a panic, or stalls it without a word

**State:** fixed.

**How it showed.** Each call that a store makes was failed in turn, from its start through a flush, a snapshot, a compaction, and giving up and dropping a group. That is about 370 calls, with five kinds of error, and none caused a panic.
The 65 closes were then failed in the same way. A failed close of the manifest's marker ended the process with a panic. Closes that went on failing made Pebble retry a flush or a compaction for ever.

**Cause.** The store's policy for errors covered writes and syncs, and passed a failed close on to Pebble. A file system on the network may report a lost write, or an exceeded quota, only at the close.

**Fix.** A close that the system fails breaks the disk, so the node ends with a message. For the manifest and its marker it is hidden from Pebble, as a failed write is (`343abdb`).

**Cost.** One failed close of a table now stops the node, where Pebble might have got past it.

**Test.** `go test ./internal/storage -run TestAFailedClose` passes. It is a shorter form of the sweep that showed the panic and the stalls before the fix. The errors are injected.

**Review, by a model.** A reviewer read the fix, and found nothing. No new case was staged.
