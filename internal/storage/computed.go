package storage

import (
	"io"
	"iter"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
	"github.com/tarrow/holdfast/internal/wire"
)

// WriteBackup writes pairs that no replica holds, in order of key, as a stream for Restore.
func WriteBackup(w io.Writer, group cluster.GroupID, pairs iter.Seq2[[]byte, []byte]) error {
	stream, start := &chunkWriter{w: w}, replica.Position{Term: cluster.FoundingIndex, Index: cluster.FoundingIndex}
	chunk := appendSnapshotHeader(nil, group, wal.Progress{Applied: start})
	full := true // the header is a chunk by itself
	for key, value := range pairs {
		if full {
			if err := stream.write(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
		chunk = wire.AppendBytes(wire.AppendBytes(chunk, key), value)
		full = len(chunk) >= chunkBytes
	}
	if err := stream.write(chunk); err != nil {
		return err
	}
	return stream.write(nil)
}
