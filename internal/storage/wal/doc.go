// Package wal is the write-ahead log that all of a node's groups share, and the archive of their committed entries.
//
// A [Log] is a run of segments, each of checksummed frames, with one frame for each sync. It guarantees that:
//
//   - What a call that appends has returned from survives a power cut, and the [Seal] has been told of it.
//   - A [Replay] returns nothing that fails a checksum, and tells a torn last write from damage.
//   - A group that is stuck pins no segment, since each segment opens with a checkpoint of every group.
//
// It knows nothing of where the data is kept. The caller says how far each group's data has come,
// with [Log.Reach], and makes that durable before it calls [Log.Truncate].
//
// It imports osfs, cluster, entry and wire, and replica for its types.
package wal
