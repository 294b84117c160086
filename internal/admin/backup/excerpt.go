package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage"
)

// Excerpt is some slots of a backup, loaded so that commands can read them. Its time stands still at the backup's.
type Excerpt struct {
	dir     string
	mu      sync.Mutex
	data    *storage.Scratch
	machine *kv.Machine
}

// OpenExcerpt checks and reads the files that hold the slots, and no others.
func OpenExcerpt(from string, slots *cluster.SlotSet, progress io.Writer) (*Excerpt, error) {
	m, err := readManifest(from)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(progress, "reading %s, begun at %s\n", m.founding(), m.begun.Format(time.RFC3339))
	e := new(Excerpt)
	if e.dir, err = os.MkdirTemp("", "holdfast-excerpt-"); err != nil {
		return nil, err
	}
	if err := e.load(m, from, slots); err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

func (e *Excerpt) load(m *manifest, from string, slots *cluster.SlotSet) (err error) {
	for _, p := range m.parts {
		if p.slots.Shared(slots) > 0 {
			if err := verify(p.path(from), p.contents, unread); err != nil {
				return err
			}
		}
	}
	if e.data, err = storage.GatherScratch(filepath.Join(e.dir, "data"), piecesOf(slots, m.parts, from)); err != nil {
		return err
	}
	if e.machine, err = kv.Open(e.data, cluster.DefaultIDRetention); err != nil {
		return err
	}
	e.machine.SetCount(kv.Count{Term: cluster.FoundingIndex + 1, Margin: 1}) // as the first leader of a restored group would
	return e.machine.Advance(e.machine.Clock(), 0)
}

// Ask answers a command that reads, in RESP3. It is safe for concurrent use.
func (e *Excerpt) Ask(args [][]byte) (reply []byte, _ error) {
	request, refusal := kv.Prepare(args)
	if strings.EqualFold(string(args[0]), "scan") {
		request, refusal = kv.PrepareScan(args, nil)
	}
	if refusal != nil {
		return refusal, nil
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	result, err := e.machine.Apply(&request) // as from the log, where it may remove what has expired
	if len(result.Reply) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s could not be run", args[0]))
	}
	return append([]byte(nil), result.Reply...), err
}

// Close deletes what was loaded.
func (e *Excerpt) Close() error {
	defer os.RemoveAll(e.dir)
	if e.data == nil {
		return nil
	}
	return e.data.Close()
}
