package sim

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/replica"
)

// RunHash sums up every packet, saved entry and reply of a run, each with its time.
// A change that only restructures the code must leave it as it was.
type RunHash struct {
	seed, events uint64
	digest       *xxhash.Digest
}

func (h *RunHash) String() string {
	return fmt.Sprintf("seed %d: %d events, hash %016x", h.seed, h.events, h.digest.Sum64())
}

// Hash returns the hash of the run so far.
func (c *Cluster) Hash() string { return c.hash.String() }

// hashEvent takes the length of the content too, so that no two sequences of events have the same bytes.
func (c *Cluster) hashEvent(content []byte, numbers ...uint64) {
	var room [64]byte
	head := binary.AppendUvarint(room[:0], uint64(len(numbers)))
	head = binary.AppendUvarint(binary.AppendUvarint(head, uint64(c.now)), uint64(len(content)))
	for _, n := range numbers {
		head = binary.AppendUvarint(head, n)
	}
	c.hash.events++
	_, _ = c.hash.digest.Write(head) // neither can fail
	_, _ = c.hash.digest.Write(content)
}

func (p *process) hashWrites(writes []replica.Write) {
	for _, w := range writes {
		p.cluster.hashEvent(nil, uint64(p.ID), uint64(w.Group), w.VoteState.Term, uint64(w.VoteState.Vote), w.Commit)
		for _, e := range w.Entries {
			p.cluster.hashEvent(e.Data, e.GetIndex(), e.GetTerm())
		}
	}
}

// collected has the hash of every run, for RunTests.
var collected struct {
	sync.Mutex
	hashes []*RunHash // nil while nobody collects
}

func newRunHash(seed uint64) *RunHash {
	h := &RunHash{seed: seed, digest: xxhash.New()}
	collected.Lock()
	defer collected.Unlock()
	if collected.hashes != nil {
		collected.hashes = append(collected.hashes, h)
	}
	return h
}

// RunTests runs a package's tests, and returns their exit code. If HOLDFAST_HASHES names a file, it writes the hash of every
// cluster there, in an order that does not depend on how the tests were scheduled. test/samehashes compares two such files.
func RunTests(run func() int) int {
	path := os.Getenv("HOLDFAST_HASHES")
	if path == "" {
		return run()
	}
	collected.hashes = []*RunHash{}
	code := run()
	var lines []string
	for _, h := range collected.hashes {
		lines = append(lines, h.String()+"\n")
	}
	slices.Sort(lines)
	if err := os.WriteFile(path, []byte(strings.Join(lines, "")), 0o644); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return code
}
