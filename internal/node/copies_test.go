package node

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/storage"
)

func startComparingMachine(t *testing.T) *machine {
	m := startMachine(t)
	m.node.options.Logger, m.node.copies.latest = slog.New(slog.DiscardHandler), map[cluster.GroupID]*heldCopy{}
	applyEntry(m, 2)
	return m
}

// inTurn runs a task after the machine's earlier jobs, and waits for it.
func inTurn(m *machine, task func() error) error {
	done := make(chan error)
	m.jobs.put(job{task: func() error {
		done <- task()
		return nil
	}})
	return <-done
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(viewIdleLimit / 2); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func TestAViewIsHeldOnlyWhileItIsOfUse(t *testing.T) {
	m := startComparingMachine(t)
	n, w := m.node, (*world)(m.node)
	compare := func(requested bool) error {
		if err := inTurn(m, func() error { return m.compare(apply.Comparison{Index: 2, Requested: requested}) }); err != nil {
			t.Fatal(err)
		}
		await(t, "there is a digest", func() bool { return n.Copy(0).Digest != nil })
		_, err := n.CopyRecords(t.Context(), 0, 2, digest.Range{})
		return err
	}
	for why, end := range map[string]func(){
		"the operator is done":      func() { n.ReleaseCopy(0, 2) },
		"a later comparison begins": func() { _ = compare(false) },
		"the data is replaced":      func() { m.replace(func(*storage.Group) error { return nil }, func() {}) },
		"nobody has used it": func() {
			n.copies.mu.Lock()
			defer n.copies.mu.Unlock()
			n.copies.latest[0].usedAt = time.Now().Add(-viewIdleLimit)
		},
	} {
		if err := compare(true); err != nil || !w.Digesting() {
			t.Fatalf("the view of a requested comparison is not held (error: %v)", err)
		}
		end()
		await(t, "the view ends because "+why, func() bool { return !w.Digesting() })
		if _, err := n.CopyRecords(t.Context(), 0, 2, digest.Range{}); !errors.Is(err, errViewReleased) {
			t.Errorf("after %s, reading it gives %v", why, err)
		}
	}
}

func TestANodeHoldsABoundedNumberOfViews(t *testing.T) {
	m := startComparingMachine(t)
	for g := range cluster.GroupID(maxViews + 1) {
		err := inTurn(m, func() error {
			_, _, err := m.node.copies.begin(g, m.data, 2)
			return err
		})
		if refused := m.node.Copy(g).Failure != ""; refused != (g == maxViews) || refused != errors.Is(err, errTooManyViews) {
			t.Errorf("view %d gives %v, and shows as %+v", g+1, err, m.node.Copy(g))
		}
	}
}
