// Package storage is a node's disk: one log that all its groups share, one
// Pebble database for their data, the seal, and snapshots.
//
// Package wal is the log, and package datadir lists and keeps the other files of a data directory.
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
// It imports wal, datadir, rows, cluster, entry, wire, transfer, and guard and replica for their types.
// Every file of the data directory is reached through a vfs.FS, which is where
// faults are injected.
package storage
