package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/minio/minlz"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// A segment is a MinLZ stream, whose blocks have checksums. It holds records, each after its length: the header in
// JSON, and then a wal.Tail for each group that the header lists. A leader's answer has the same form.
const (
	format = 1
	// blockBytes is the unit of compression. A reader of headers reads little more than one.
	blockBytes = 128 << 10
)

// Header describes a segment, and the whole history up to its end.
type Header struct {
	Format        int            `json:"format"`
	Sequence      uint64         `json:"sequence"` // from 1
	Cluster       cluster.ID     `json:"cluster"`
	FoundedGroups int            `json:"founded_groups"`
	IDRetention   time.Duration  `json:"id_retention"`
	Tracks        map[int]*Track `json:"tracks"`
	// Point is the latest, which may be this segment.
	Point Point `json:"point"`
	// Reaches is the latest time that can be rewound to, or zero. Only the follower goes by it.
	Reaches int64 `json:"reaches,omitempty"`
	// Tails lists the groups whose entries follow.
	Tails []int `json:"tails"`
}

// Point is a segment at which every slot's owner has a new mark.
type Point struct {
	Sequence uint64 `json:"sequence"`
	Previous uint64 `json:"previous"` // the sequence of the point before
	// No mark was asked for before Began, and none was taken after Ended. These are the cluster's time, in Unix milliseconds.
	Began int64 `json:"began"`
	Ended int64 `json:"ended"`
	// ClocksDiffer says that the groups disagreed on the time, with each other or with their wall clocks. The dates of their entries then mean little.
	ClocksDiffer bool `json:"clocks_differ,omitempty"`
	// ByWalls says that the times are those of wall clocks that are behind the groups' dates.
	ByWalls bool `json:"by_walls,omitempty"`
	// Ahead is then the most by which the dates are ahead of them.
	Ahead int64 `json:"ahead,omitempty"`
	// Stretch is the one that this point is in. It is zero for the first.
	Stretch Stretch `json:"stretch,omitzero"`
}

// Stretch gives the first of a run of points whose times rise steadily. One begins where the time
// goes back or leaps ahead, and where it changes between the groups' dates and their wall clocks.
type Stretch struct {
	Sequence uint64 `json:"sequence"`
	Began    int64  `json:"began"`
	// Leapt says that the time gained more since the point before than the follower's steady clock did.
	Leapt bool `json:"leapt,omitempty"`
}

func (h *Header) isPoint() bool { return h.Point.Sequence == h.Sequence }

// Track is what the history has of one group.
type Track struct {
	// Run is the segment from which the log is unbroken, and Last where it ends.
	Run     uint64            `json:"run"`
	Last    replica.Position  `json:"last"`
	Stamp   int64             `json:"stamp,omitempty"` // of that entry, if it is known: see core.StampOf
	Birth   cluster.Birth     `json:"birth"`
	Verdict uint64            `json:"verdict,omitempty"`
	Hash    dispute.StateHash `json:"hash"`
	// These three are as in core.LogMark. Loss is the last that any mark has shown.
	Loss     int64       `json:"loss,omitempty"`
	Disputed bool        `json:"disputed,omitempty"`
	Level    level.Level `json:"level,omitempty"`
	// Copy is the latest of this run, and Logged about how many bytes the entries since have taken in the segments.
	Copy   Copy  `json:"copy,omitzero"`
	Logged int64 `json:"logged,omitempty"`
	// Mark is the index of a mark that was asked for after the previous point, and after Copy was saved. It is zero if there is none.
	Mark uint64 `json:"mark,omitempty"`
	// Empty says that the group served no slot at its last mark.
	Empty bool `json:"empty,omitempty"`
}

// Copy is a snapshot of a group.
type Copy struct {
	// After is the last segment that was saved before the copy was asked for. Later ones have all the entries that it lacks.
	After uint64 `json:"after"`
	Bytes int64  `json:"bytes"`
	Saved int64  `json:"saved"` // in Unix milliseconds
}

// recordWriter writes records to a compressed stream. The first error is kept for close.
type recordWriter struct {
	stream *minlz.Writer
	err    error
}

func newRecordWriter(w io.Writer) *recordWriter {
	return &recordWriter{stream: minlz.NewWriter(w, minlz.WriterLevel(minlz.LevelFastest), minlz.WriterBlockSize(blockBytes), minlz.WriterConcurrency(1), minlz.WriterCreateIndex(false))}
}

func (w *recordWriter) write(record []byte) {
	for _, part := range [][]byte{binary.AppendUvarint(nil, uint64(len(record))), record} {
		_, err := w.stream.Write(part)
		w.err = cmp.Or(w.err, err)
	}
}

func (w *recordWriter) close() error { return cmp.Or(w.err, w.stream.Close()) }

type recordReader struct{ stream *bufio.Reader }

func newRecordReader(r io.Reader) recordReader {
	return recordReader{bufio.NewReader(minlz.NewReader(r, minlz.ReaderMaxBlockSize(blockBytes)))}
}

// next returns io.EOF only between records.
func (r recordReader) next() ([]byte, error) {
	length, err := binary.ReadUvarint(r.stream)
	if err != nil {
		return nil, err
	}
	record := bytes.NewBuffer(make([]byte, 0, min(length, 64*blockBytes)+bytes.MinRead)) // beyond that, it grows with the bytes that arrive
	_, err = io.CopyN(record, r.stream, int64(length))
	return record.Bytes(), unexpected(err)
}

func (r recordReader) nextTail() (wal.Tail, error) {
	record, err := r.next()
	if err != nil {
		return wal.Tail{}, err
	}
	tail, sound := wal.DecodeTail(record)
	if !sound {
		return tail, errors.New("its entries cannot be read")
	}
	return tail, nil
}

func unexpected(err error) error {
	if err == io.EOF {
		return io.ErrUnexpectedEOF
	}
	return err
}

func encode(w io.Writer, head any, tails []wal.Tail) error {
	text, err := json.Marshal(head)
	out := newRecordWriter(w)
	out.write(text)
	for _, tail := range tails {
		out.write(tail.Encode())
	}
	return cmp.Or(err, out.close())
}

func (r recordReader) head(into any) error {
	text, err := r.next()
	if err != nil {
		return unexpected(err)
	}
	return json.Unmarshal(text, into)
}

// tails reads the rest of the stream, which must have just so many.
func (r recordReader) tails(count int) (tails []wal.Tail, _ error) {
	for {
		switch tail, err := r.nextTail(); {
		case err == io.EOF && len(tails) == count:
			return tails, nil
		case err != nil:
			return nil, unexpected(err)
		case len(tails) == count:
			return nil, fmt.Errorf("it has more than the %d groups that it lists", count)
		default:
			tails = append(tails, tail)
		}
	}
}

func lastOf(tail wal.Tail) replica.Position {
	if len(tail.Entries) == 0 {
		return tail.Prev
	}
	return replica.PositionOf(tail.Entries[len(tail.Entries)-1])
}
