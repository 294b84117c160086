// Package storage is a node's disk: one log that all its groups share, one
// Pebble database for their data, the seal, and snapshots.
//
// A data directory holds:
//
//	IDENTITY   the format, cluster and node that it belongs to, and every node's number
//	BARRED     left by an earlier release, and removed when the level is next raised
//	LOCK       held by the process that has it open
//	DOUBT      which replicas lack only a seal, and where the seal was last kept
//	WITNESS    how far the node has seen its peers' logs get
//	EXTENT     how many nodes it has ever known the cluster to have
//	log/       numbered segments of checksummed frames, one frame for each sync
//	data/      Pebble, without its own write-ahead log
//	archive/   committed entries that some member lacks, in files of one group each
//	staging/   snapshots on their way in, and changes that wait to follow one out
//	CONDEMNED-*  a group whose data has failed a check, until that is set aside
//	MISMATCH-* a value that an earlier process found changed in its memory
//	COPIES-*   for one group: where its data came from, and any dispute about it
//	BALLOT-*   for one group: this node's part in the agreement on how to settle a dispute
//	unlisted-* tables that Pebble's manifest lacks, until a start has shown that no group needs them
//	given-up-* a copy that an operator did not keep, or whose group was given up, until the operator deletes it
//	disputed-* a copy that an earlier release made in a dispute, until the operator deletes it
//	damaged-*  what failed a check, kept for as long as it may be the last copy
//
// It guarantees that:
//
//   - What Append has returned from survives a power cut. So do Install and Drop.
//   - WriteBatch and WriteBehind are atomic but not durable. After a crash the data is at some
//     earlier batch, and the log still holds every synced entry from there on.
//   - A replica comes back from Open without Suspect only if the seal proves that
//     the log has lost nothing. If its data is damaged, or does not reach the start
//     of the log, it comes back with DataLost.
//   - Nothing that fails a checksum is returned. A damaged table costs one group its
//     data, and no group its log or vote state. Damaged data is kept with the end of its log, and is deleted only once a peer's
//     snapshot has replaced it, or has begun to arrive and needs the room.
//   - A full disk makes writes wait. A failed sync ends all writing for good.
//
// It assumes that a completed sync is durable, and that a power cut leaves each
// sector that was being written either old or new.
//
// It imports wal, rows, cluster, entry, wire, transfer, and guard and replica for their types.
// Every file of the data directory is reached through a vfs.FS, which is where
// faults are injected.
package storage
