package lab

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"
)

// Hooks is the state of a faulty node's disk and clock. The lab writes it to
// the node's standard input, as JSON, at its start and at every change.
type Hooks struct {
	Stalled, Full bool
	ClockOffset   time.Duration
	// Frozen stops the monotonic clock, and FrozenFor is how long it has stood still before.
	Frozen    bool
	FrozenFor time.Duration
	// DiskBytes, unless it is zero, is the size of the disk. A node reads that as it starts.
	DiskBytes int64
	// DiskMBPerSecond, unless it is zero, limits the disk's writes.
	DiskMBPerSecond float64
	// ReadDelay is how long a read of a table takes, unless it is among the PageCacheBytes
	// that were last used. A node reads the second as it starts, and has then used none.
	ReadDelay      time.Duration
	PageCacheBytes int64
	// PowerCut tells the node to lose its unsynced writes and end.
	PowerCut bool
}

// SetHooks changes the node's disk and clock, for this incarnation and later ones.
func (n *Node) SetHooks(change func(*Hooks)) error {
	if !n.cluster.options.Faulty {
		return errors.New("this cluster's nodes have real disks and clocks; start it with --faulty")
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	change(&n.hooks)
	n.sendHooks()
	n.hooks.PowerCut = false
	return nil
}

func (n *Node) sendHooks() {
	if n.process.running() && n.process.input != nil {
		hooks := n.hooks
		if n.unlimited {
			hooks.ReadDelay = 0
		}
		_ = json.NewEncoder(n.process.input).Encode(hooks) // a node that has just ended is told at its next start
	}
}

// PowerCut ends the node as a loss of power would: its seal is gone and, if the
// cluster is Faulty, so is some of what it wrote and did not sync.
func (n *Node) PowerCut() error {
	if p := n.current(); p != nil && p.input != nil {
		p.doomed.Store(true)
		if err := cmp.Or(n.SetHooks(func(h *Hooks) { h.PowerCut = true }), n.Resume(), n.waitForEnd(p)); err != nil {
			return err
		}
	}
	return cmp.Or(n.Kill(), os.RemoveAll(n.SealDir), os.Mkdir(n.SealDir, 0o700))
}

// Freeze is Pause, and also stops the monotonic clock, as the pause or the snapshot of a virtual machine may.
func (n *Node) Freeze() (thaw func() error, err error) {
	const timeToObey = 50 * time.Millisecond
	began := time.Now()
	if err := n.SetHooks(func(h *Hooks) { h.Frozen = true }); err != nil {
		return nil, err
	}
	time.Sleep(timeToObey)
	return func() error {
		return cmp.Or(n.SetHooks(func(h *Hooks) { h.Frozen, h.FrozenFor = false, h.FrozenFor+time.Since(began) }), n.Resume())
	}, n.Pause()
}

// Wipe kills the node and empties its disk.
func (n *Node) Wipe() error { return cmp.Or(n.Kill(), os.RemoveAll(n.DataDir)) }

// RemembersTheNodes reports whether the node would still know how many nodes its cluster has if it
// lost its disk now. After a power cut it would not, until it has started again.
func (n *Node) RemembersTheNodes() bool {
	extents, _ := fs.Glob(os.DirFS(n.SealDir), "*.extent") // the pattern is well formed
	return len(extents) > 0
}

// VouchForFile stops the node, declares as its operator that its cluster file is current, and starts it.
func (n *Node) VouchForFile(ctx context.Context) error {
	if err := n.Stop(); err != nil {
		return err
	}
	if _, err := n.cluster.Run(ctx, append([]string{"vouch", "--current-file"}, n.Flags()...)...); err != nil {
		return err
	}
	return n.Start()
}

// CopyDisk copies the node's disk, freezing the node meanwhile. The function
// that it returns kills the node and puts the copy back.
func (n *Node) CopyDisk() (rollBack func() error, err error) {
	copied, err := os.MkdirTemp(n.cluster.Dir, n.Name+"-copy-")
	if err != nil {
		return nil, err
	}
	if err := n.Pause(); err != nil {
		return nil, err
	}
	if err := errors.Join(n.awaitFrozen(), os.CopyFS(copied, os.DirFS(n.DataDir)), n.Resume()); err != nil {
		return nil, err
	}
	return func() error { return cmp.Or(n.Wipe(), os.Rename(copied, n.DataDir)) }, nil
}

// Corrupt kills the node, and flips one bit in each of its files.
func (n *Node) Corrupt(seed uint64) error {
	if err := n.Kill(); err != nil {
		return err
	}
	random := rand.New(rand.NewPCG(seed, uint64(n.ID)))
	return filepath.WalkDir(n.DataDir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		return flipBit(path, random)
	})
}

func flipBit(path string, random *rand.Rand) error {
	content, err := os.ReadFile(path)
	used := len(bytes.TrimRight(content, "\x00")) // damage to preallocated space would prove nothing
	if err != nil || used == 0 {
		return err
	}
	content[random.IntN(used)] ^= 1 << random.IntN(8)
	return os.WriteFile(path, content, 0o600)
}
