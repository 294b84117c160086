package check

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

const (
	parts        = 32 // files in a history; a key's ops are all in one
	chunkBytes   = 512 * recordBytes
	chunksQueued = 4096
)

// spread maps keys evenly to numbers.
func (k Key) spread() uint64 { return k.number() * 0x9e3779b97f4a7c15 >> 32 }

func partFile(dir string, part int) string {
	return filepath.Join(dir, fmt.Sprintf("history-%02d", part))
}

// Recorder writes a history to a directory, on a goroutine of its own so that
// a busy disk does not hold up the clients.
type Recorder struct {
	chunks chan chunk
	ended  chan error
}

type chunk struct {
	part    int
	records []byte
}

// NewRecorder starts a history in dir, which must not hold one already.
func NewRecorder(dir string) (*Recorder, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	var files []*os.File
	for part := range parts {
		file, err := os.OpenFile(partFile(dir, part), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if err != nil {
			return nil, errors.Join(fmt.Errorf("start a history: %w; name a new directory", err), closeAll(files))
		}
		files = append(files, file)
	}
	r := &Recorder{make(chan chunk, chunksQueued), make(chan error, 1)}
	go func() {
		var first error
		for c := range r.chunks {
			_, err := files[c.part].Write(c.records)
			first = cmp.Or(first, err)
		}
		r.ended <- cmp.Or(first, closeAll(files))
	}()
	return r, nil
}

func closeAll(files []*os.File) (err error) {
	for _, file := range files {
		err = cmp.Or(err, file.Close())
	}
	return err
}

// Close reports whether all that was flushed has been written.
func (r *Recorder) Close() error {
	close(r.chunks)
	return <-r.ended
}

// Tape is one goroutine's way into a Recorder.
type Tape struct {
	recorder *Recorder
	pending  [parts][]byte
}

// NewTape returns a Tape, which must be flushed before r is closed.
func (r *Recorder) NewTape() *Tape { return &Tape{recorder: r} }

// Record adds a finished op to the history.
func (t *Tape) Record(op *Op) {
	if !op.Write && op.Outcome != Answered {
		return // it tells nothing
	}
	part := int(op.Key.spread() % parts)
	if t.pending[part] = op.appendRecord(t.pending[part]); len(t.pending[part]) >= chunkBytes {
		t.recorder.chunks <- chunk{part, t.pending[part]}
		t.pending[part] = make([]byte, 0, chunkBytes)
	}
}

// Flush hands over the ops that the Tape still holds.
func (t *Tape) Flush() {
	for part, records := range t.pending {
		t.recorder.chunks <- chunk{part, records}
	}
	clear(t.pending[:])
}

// readPart visits the ops in one file of a history.
func readPart(path string, visit func(Op)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, record := bufio.NewReaderSize(file, 1<<20), make([]byte, recordBytes)
	for {
		_, err := io.ReadFull(reader, record)
		if err == io.EOF {
			return nil
		}
		op, valid := decodeRecord(record)
		if err != nil || !valid {
			return fmt.Errorf("read %s: %w", path, cmp.Or(err, errors.New("it is damaged, or is no history")))
		}
		visit(op)
	}
}
