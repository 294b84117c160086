// Package datadir is the small files of a node's data directory, and the seal beside it. From those and a replay
// of the log, it judges at each start how far the disk can be believed.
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
// Each file is replaced whole, so a crash leaves the old one or the new. One that is lost or
// damaged can make the node wait for its peers, and never makes it trusted.
//
// It imports wal, osfs, cluster and level, and guard, heal and replica for their types.
package datadir
