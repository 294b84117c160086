package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// moveUnder runs a move to its end, and submits some requests at every gap. It returns the longest time that one took.
func (m calmMove) moveUnder(t *testing.T, gap time.Duration, submit func() []*Call) (longest time.Duration) {
	var calls []*Call
	began := m.Now()
	for m.begin(); !m.AreOver() && m.Err() == nil && m.Now()-began < 20*time.Second; m.Run(gap) {
		calls = append(calls, submit()...)
	}
	if t.Logf("the move took %v", m.Now()-began); !m.AreOver() {
		t.Fatal("the move has not ended")
	}
	m.Run(AnswerWithin)
	failed := 0
	for _, call := range calls {
		if longest = max(longest, call.EndedAt-call.BeganAt); !call.Served() {
			failed++
		}
	}
	if t.Logf("the longest request took %v", longest); m.Adopted != 1 || failed > 0 {
		t.Fatalf("%d of %d requests failed, %d moves finished, and the source says %q", failed, len(calls), m.Adopted, m.Ownership(0).Failure)
	}
	return longest
}

func TestLargeValuesMoveOverNarrowLinesUnnoticed(t *testing.T) {
	t.Parallel()
	m := newCalmMove(t, Link{Delay: time.Millisecond})
	m.Leader(0).Ask("FLUSHALL")
	for i := range 3 {
		m.Leader(0).Ask("SET", fmt.Sprint(m.key, i), strings.Repeat("x", kv.MaxValue))
	}
	m.Run(time.Second)
	m.SetLines(func(_, _ string) Line { return Line{Mbits: 5, Buffer: 200 * time.Millisecond} })
	longest := m.moveUnder(t, 50*time.Millisecond, func() []*Call {
		n := pick(m.random, m.nodes...)
		return []*Call{n.Submit("INCR", m.Tag(1)), n.Submit("INCR", m.key)}
	})
	if reply := m.Leader(1).Ask("STRLEN", m.key+"2").Reply; reply != fmt.Sprintf(":%d\r\n", kv.MaxValue) || longest > 500*time.Millisecond {
		t.Errorf("a value's length is %q, and a request took %v", reply, longest)
	}
}

func TestManyLargeValuesMoveWhileTheyAllKeepChanging(t *testing.T) {
	t.Parallel()
	const values, size = 16, 150_000
	m := newCalmMove(t, Link{Delay: time.Millisecond})
	m.Leader(0).Ask("FLUSHALL")
	for i := range values {
		m.Leader(0).Ask("SET", fmt.Sprint(m.key, i), strings.Repeat("x", size))
	}
	m.SetLines(func(_, _ string) Line { return Line{Mbits: 50, Buffer: 200 * time.Millisecond} })
	rounds := 0
	longest := m.moveUnder(t, 100*time.Millisecond, func() (calls []*Call) {
		rounds++
		for i := range values {
			calls = append(calls, m.Leader(0).Submit("APPEND", fmt.Sprint(m.key, i), "x"))
		}
		return calls
	})
	for i := range values {
		if reply := m.Leader(1).Ask("STRLEN", fmt.Sprint(m.key, i)).Reply; reply != fmt.Sprintf(":%d\r\n", size+rounds) {
			t.Errorf("after %d changes, value %d has the length %q", rounds, i, reply)
		}
	}
	if longest > 1500*time.Millisecond {
		t.Errorf("a request took %v", longest)
	}
}

// The values are in the journal, and nothing touches them again.
func TestLargeValuesThatAreWrittenDuringAMoveGoInPiecesToo(t *testing.T) {
	t.Parallel()
	m := newCalmMove(t, Link{Delay: time.Millisecond})
	for _, n := range voters(m.Cluster, 1) { // so that the move cannot end meanwhile
		n.Pause()
	}
	m.begin()
	for i := range 4 {
		m.Leader(0).Ask("SET", fmt.Sprint(m.key, "large", i), strings.Repeat("x", kv.MaxValue))
	}
	m.Run(time.Second)
	m.SetLines(func(_, _ string) Line { return Line{Mbits: 10, Buffer: 200 * time.Millisecond} })
	for _, n := range voters(m.Cluster, 1) {
		n.Resume()
	}
	m.RunUntil(SettleWithin, func() bool { return m.Leader(1) != nil })
	m.Run(time.Second)
	longest := m.moveUnder(t, 50*time.Millisecond, func() []*Call { return []*Call{pick(m.random, m.nodes...).Submit("INCR", m.Tag(1))} })
	if longest > 500*time.Millisecond {
		t.Errorf("a request took %v", longest)
	}
}
