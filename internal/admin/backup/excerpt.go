package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/storage"
)

// Excerpt is some slots of a backup, loaded so that commands can read them. Its time stands still at the backup's.
type Excerpt struct {
	dir     string
	mu      sync.Mutex
	data    *storage.Scratch
	machine *kv.Machine
	tickets uint64
}

// OpenExcerpt checks and reads the files that hold the slots. It needs others only for commands that span slots and were under way.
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
	if err = e.load(m, from, slots); err == nil {
		err = e.settleLoans(m, from, slots)
	}
	if err != nil {
		return nil, errors.Join(err, e.Close())
	}
	return e, nil
}

// settleLoans does what the leaders of a restored cluster would. A command that spans slots may have committed
// at its home, which can be any slot, while the keys that it borrowed still have their old values.
func (e *Excerpt) settleLoans(m *manifest, from string, slots *cluster.SlotSet) error {
	loans, withHomes := slices.DeleteFunc(e.machine.TakeLoanChanges().List, func(l kv.LoanChange) bool { return l.IsOutcome() }), *slots
	for _, l := range loans {
		withHomes.Add(int(l.Home), int(l.Home))
	}
	if withHomes != *slots {
		err := errors.Join(e.Close(), os.Mkdir(e.dir, 0o700))
		if e.data = nil; err == nil {
			err = e.load(m, from, &withHomes)
		}
		if err != nil {
			return err
		}
	}
	for _, l := range loans {
		// A Return always fits from the seventh level on. Only reads follow, and this copy of the data is then deleted.
		if err := e.machine.Raise(level.Seventh); err != nil {
			return err
		}
		reply, err := e.apply(kv.CancelDeal(l.Home, l.Deal))
		outcome, settled := kv.ReadCancel(reply)
		if err == nil && settled {
			reply, err = e.apply(kv.ReturnLoan(l.Slot, l.Deal, outcome))
			_, settled = kv.ReadReturn(reply)
		}
		if err != nil || !settled {
			return cmp.Or(err, fmt.Errorf("a command that spans slots %d and %d cannot be finished: %q", l.Home, l.Slot, reply))
		}
	}
	return nil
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
	return e.machine.StayAtBackup()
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
	return e.apply(request)
}

// apply runs a request as from the log, where even a read may remove what has expired.
func (e *Excerpt) apply(request kv.Request) (reply []byte, _ error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.tickets++; request.Write {
		request.ID = kv.InternalID(e.machine.Clock(), 0, e.tickets)
	}
	result, err := e.machine.Apply(&request)
	if len(result.Reply) == 0 {
		return nil, cmp.Or(err, errors.New("a request could not be run on the backup"))
	}
	return slices.Clone(result.Reply), err
}

// Close deletes what was loaded.
func (e *Excerpt) Close() error {
	defer os.RemoveAll(e.dir)
	if e.data == nil {
		return nil
	}
	return e.data.Close()
}
