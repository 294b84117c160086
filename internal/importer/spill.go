package importer

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

// A spill keeps a large collection in a file, as runs of items. The file has no name, so a kill leaves nothing behind.
type spill struct {
	file   *os.File
	ends   []int64 // of the runs
	byName bool    // each run is sorted, and they are merged; otherwise they follow one another
	err    error   // the first one; after it, cursors end early
}

func newSpill(dir string, byName bool) *spill {
	s := &spill{byName: byName}
	if s.file, s.err = os.CreateTemp(dir, "large-value"); s.err == nil {
		s.err = os.Remove(s.file.Name())
	}
	return s
}

func (s *spill) failure() error {
	if s == nil || s.err == nil {
		return nil
	}
	return fmt.Errorf("cannot keep a large value on disk: %w", s.err)
}

func (s *spill) close() {
	if s != nil && s.file != nil {
		_ = s.file.Close() // its contents are no longer needed
	}
}

func (s *spill) addRun(run []item) {
	if s.err != nil || len(run) == 0 {
		return
	}
	var data []byte
	for _, i := range run {
		data = binary.AppendUvarint(appendTexts(data, i.name, i.text), uint64(i.deadline))
	}
	end := int64(len(data))
	if len(s.ends) > 0 {
		end += s.ends[len(s.ends)-1]
	}
	s.ends = append(s.ends, end)
	_, s.err = s.file.Write(data)
}

// appendTexts puts each text after its length.
func appendTexts(data []byte, texts ...string) []byte {
	for _, text := range texts {
		data = append(binary.AppendUvarint(data, uint64(len(text))), text...)
	}
	return data
}

// A runReader has read only the name of its next item, since a text of each run might not fit in memory.
type runReader struct {
	*bufio.Reader
	name string
}

func (s *spill) readNumber(r *runReader) uint64 {
	n, err := binary.ReadUvarint(r)
	if s.err = cmp.Or(s.err, err); s.err != nil {
		return 0
	}
	return n
}

func (s *spill) readText(r *runReader) string {
	text, err := readString(r.Reader, int(s.readNumber(r)))
	s.err = cmp.Or(s.err, err)
	return text
}

func readString(r *bufio.Reader, size int) (string, error) {
	var text strings.Builder
	text.Grow(size)
	for text.Len() < size {
		part, err := r.Peek(min(size-text.Len(), r.Size()))
		if err != nil {
			return "", err
		}
		text.Write(part)
		_, _ = r.Discard(len(part)) // they are in the buffer
	}
	return text.String(), nil
}

func (s *spill) cursor() cursor {
	var queue []*runReader // the last has the next item
	enqueue := func(r *runReader) {
		if _, err := r.Peek(1); err == io.EOF {
			return
		}
		r.name = s.readText(r)
		place := len(queue)
		if s.byName {
			place, _ = slices.BinarySearchFunc(queue, r, func(a, b *runReader) int { return strings.Compare(b.name, a.name) })
		}
		queue = slices.Insert(queue, place, r)
	}
	for n, end := range slices.Backward(s.ends) {
		var start int64
		if n > 0 {
			start = s.ends[n-1]
		}
		enqueue(&runReader{Reader: bufio.NewReader(io.NewSectionReader(s.file, start, end-start))})
	}
	return func() (i item, ok bool) {
		for len(queue) > 0 && s.err == nil {
			r := queue[len(queue)-1]
			if repeat := s.byName && r.name == i.name; ok && !repeat {
				break
			}
			queue = queue[:len(queue)-1]
			i, ok = item{r.name, s.readText(r), int64(s.readNumber(r))}, true
			enqueue(r)
		}
		return i, ok && s.err == nil
	}
}
