package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/transfer"
)

// Snapshots travel by package transfer, over the real links. The stream is a number that
// names the snapshot, and then random bytes in the place of its keys. The receiver checks
// each of those, and only then is given the data.
const (
	pieceBytes = 256
	// Every longEvery'th snapshot is longer than the transfer's window.
	shortStreamBytes, longStreamBytes, longEvery = 1 << 10, 20 << 10, 4
	// changeBytes stand for one round of the writes made during the transfer.
	changeBytes = 300
	// snapshotRate makes a long snapshot wait for the limit on the rate.
	snapshotRate = 256 << 10
	// transferPatience is far below the default, so that transfers do fail.
	transferPatience = 3 * time.Second
)

// snapshot is one attempt to send a group's data to a node.
type snapshot struct {
	group cluster.GroupID
	to    cluster.NodeID
	term  uint64
	data  data

	filler *rand.ChaCha8
	stream []byte
	whole  bool // the stream will not grow
}

func (s *snapshot) extend(count int) {
	more := make([]byte, count)
	_, _ = s.filler.Read(more) // it cannot fail
	s.stream = append(s.stream, more...)
}

// transfers does for a process what storage.Transfers does for a real one. Its writers and
// readers stand for goroutines, and so run only when they have been woken.
type transfers struct {
	endpoint *transfer.Endpoint
	writers  []*snapshotWriter
	readers  []*snapshotReader
	begun    int // snapshots, by this process
}

type snapshotWriter struct {
	*snapshot
	outgoing     *transfer.Outgoing
	written      int
	woken, ended bool
}

type snapshotReader struct {
	incoming     *transfer.Incoming
	read         []byte
	woken, ended bool
}

func (t *transfers) start(seed [32]byte) {
	t.endpoint = transfer.New(transfer.Config{
		Seed: seed, BytesPerSecond: snapshotRate, Patience: transferPatience, PieceBytes: pieceBytes,
		Accept: func(in *transfer.Incoming) func() {
			r := &snapshotReader{incoming: in}
			t.readers = append(t.readers, r)
			return func() { r.woken = true }
		},
	})
}

// SendSnapshot implements core.World.
func (p *process) SendSnapshot(g cluster.GroupID, to cluster.NodeID, term uint64) {
	m := p.machine(g)
	p.transfers.begun++
	m.queue(func() {
		if m.data.lost {
			p.post(func() { p.core.Replicas.SnapshotSent(g, to, term, false) })
			return
		}
		p.tracef("g%d sends a snapshot at %v to n%d", g, m.data.applied, to)
		w := &snapshotWriter{snapshot: p.cluster.newSnapshot(g, to, term, m.saved())}
		p.post(func() {
			offer := transfer.Offer{Term: term, Bytes: int64(len(w.stream))}
			w.outgoing = p.transfers.endpoint.Send(g, to, offer, func() { w.woken = true })
			p.transfers.writers = append(p.transfers.writers, w)
		})
	})
}

// SentSnapshots counts the snapshots that a running node's process has begun to send.
func (n *Node) SentSnapshots() int { return n.process.transfers.begun }

func (c *Cluster) newSnapshot(g cluster.GroupID, to cluster.NodeID, term uint64, d data) *snapshot {
	var name [32]byte
	binary.BigEndian.PutUint32(name[:], uint32(len(c.snapshots)))
	s := &snapshot{group: g, to: to, term: term, data: d.clone(), filler: rand.NewChaCha8(name), stream: slices.Clone(name[:4])}
	if c.snapshots = append(c.snapshots, s); len(c.snapshots)%longEvery == 0 {
		s.extend(longStreamBytes)
	} else {
		s.extend(shortStreamBytes)
	}
	return s
}

// Bulk implements core.World.
func (p *process) Bulk(from cluster.NodeID, message []byte) {
	p.transfers.endpoint.Receive(p.clock.monotonic(p.cluster.now), from, message)
}

// runTransfers moves every snapshot as far as it will go, and asks for a turn for the rest.
func (p *process) runTransfers() {
	t := &p.transfers
	if len(t.readers) > 0 && !p.disk.StagingStalled {
		for _, r := range t.readers {
			p.readSnapshot(r)
		}
		t.readers = slices.DeleteFunc(t.readers, func(r *snapshotReader) bool { return r.ended })
	}
	for more := true; more; {
		for _, w := range t.writers {
			p.writeSnapshot(w)
		}
		t.writers = slices.DeleteFunc(t.writers, func(w *snapshotWriter) bool { return w.ended })
		if next := t.endpoint.Flush(p.clock.monotonic(p.cluster.now), p.core.SendBulk); next != transfer.Never {
			p.wake(max(p.clock.when(next), p.cluster.now+1))
		}
		more = slices.ContainsFunc(t.writers, func(w *snapshotWriter) bool { return w.woken })
	}
}

func (p *process) writeSnapshot(w *snapshotWriter) {
	if !p.core.Replicas.SnapshotWanted(w.group, w.to, w.term) {
		w.outgoing.Close(transfer.ErrCancelled)
	}
	if !w.woken {
		return
	}
	w.woken = false
	for w.written < len(w.stream) {
		taken, _ := w.outgoing.Write(w.stream[w.written:]) // Outcome has the error too
		if w.written += taken; taken == 0 {
			break
		}
		if w.written == len(w.stream) {
			p.followChanges(w)
		}
	}
	var err error
	if w.ended, err = w.outgoing.Outcome(); w.ended && !errors.Is(err, transfer.ErrCancelled) {
		p.tracef("g%d ends its snapshot to n%d at %v (error: %v)", w.group, w.to, w.data.applied, err)
		p.core.Replicas.SnapshotSent(w.group, w.to, w.term, err == nil)
	}
}

// followChanges decides what comes after all that has been written: the group's changes
// since then, if the log does not reach back to them, or else the end.
func (p *process) followChanges(w *snapshotWriter) {
	switch latest := p.machine(w.group).saved(); {
	case w.whole:
		w.outgoing.Close(nil)
	case p.core.Replicas.SnapshotReached(w.group, w.to, w.term, w.data.applied.Index) || latest.applied == w.data.applied:
		w.whole = true
		w.extend(1)
	case latest.lost:
		w.outgoing.Close(errors.New("the sender's own data is lost"))
	default:
		w.data = latest.clone()
		w.extend(changeBytes)
	}
}

func (p *process) readSnapshot(r *snapshotReader) {
	for r.woken && !r.ended {
		piece, err := r.incoming.Read()
		if r.woken, r.ended = piece != nil, err != nil; piece == nil {
			return
		}
		r.read = append(r.read, piece...)
		s := p.cluster.snapshots[binary.BigEndian.Uint32(r.read)]
		switch {
		case s.to != p.ID || !bytes.HasPrefix(s.stream, r.read):
			p.cluster.Failf("%s has read a snapshot of group %d that differs from what was sent", p.Name, s.group)
		case p.disk.TooSmall:
			r.incoming.Finish(errors.New("the snapshot does not fit"))
			r.ended = true
		case s.whole && len(r.read) == len(s.stream):
			p.core.Replicas.SnapshotArrived(s.group, r.incoming.From, r.incoming.Offer.Term, s.data.applied, s.data.members, s.data)
			r.incoming.Finish(nil)
			r.ended = true
		}
	}
}
