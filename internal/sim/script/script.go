package script

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Stage is what a script plays on.
type Stage struct {
	Nodes int
	Verbs map[string]func(*Line)
	Facts map[string]func(cluster.NodeID, *Line) bool
	// Step lets one millisecond pass, and returns the first broken invariant.
	Step func() error
	// Describe returns the state of the nodes, to explain a failure.
	Describe func() string
}

// Start builds a stage from the arguments of "start". It reports to out.
type Start func(t *testing.T, d *datadriven.TestData, out *strings.Builder) *Stage

// Walk runs every script in a directory.
func Walk(t *testing.T, dir string, start Start) {
	datadriven.Walk(t, dir, func(t *testing.T, path string) {
		var stage *Stage
		var out strings.Builder
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			out.Reset()
			if d.Cmd == "start" {
				stage = start(t, d, &out)
			}
			for text := range strings.Lines(d.Input) {
				line := &Line{t: t, stage: stage, where: d.Pos + ": " + strings.TrimSpace(text), words: strings.Fields(text)}
				line.play()
			}
			return out.String()
		})
	})
}

// Line is the words of a line that have yet to be read.
type Line struct {
	t     *testing.T
	stage *Stage
	where string
	words []string
}

func (l *Line) play() {
	switch verb := l.Word(); verb {
	case "#":
		return
	case "wait":
		l.pass(l.Duration(), func() bool { return false })
	case "expect":
		l.require(l.claim())
	case "within":
		l.require(l.pass(l.Duration(), l.claim))
	case "throughout":
		l.require(!l.pass(l.Duration(), func() bool { return !l.claim() }))
	default:
		if l.stage.Verbs[verb] == nil {
			l.Failf("no such verb")
		}
		l.stage.Verbs[verb](l)
	}
	if l.More() {
		l.Failf("%q means nothing here", l.words)
	}
}

// pass lets time pass until stop holds, and reports whether it did in time.
func (l *Line) pass(limit time.Duration, stop func() bool) bool {
	for ; !stop(); limit -= time.Millisecond {
		if limit <= 0 {
			return false
		}
		if err := l.stage.Step(); err != nil {
			l.Failf("%v", err)
		}
	}
	return true
}

func (l *Line) require(held bool) {
	if !held {
		l.Failf("the claim is false")
	}
	l.words = nil
}

// claim judges the rest of the line, and leaves it unread.
func (l *Line) claim() bool {
	holds := true
	for part := range strings.SplitSeq(strings.Join(l.words, " "), " and ") {
		clause := *l
		clause.words = strings.Fields(part)
		holds = clause.clause() && holds
	}
	return holds
}

func (l *Line) clause() bool {
	oneWillDo := strings.Contains(l.words[0], "|")
	nodes, wanted := l.Nodes(), !l.Accept("not")
	fact := l.stage.Facts[l.Word()]
	if fact == nil {
		l.Failf("no such fact")
	}
	count := 0
	for _, id := range nodes {
		if arguments := *l; fact(id, &arguments) == wanted {
			count++
		}
	}
	return count == len(nodes) || oneWillDo && count > 0
}

// Failf ends the script.
func (l *Line) Failf(format string, args ...any) {
	l.t.Fatalf("%s\n"+format+"\n%s", slices.Concat([]any{l.where}, args, []any{l.stage.Describe()})...)
}

// More reports whether any word is left.
func (l *Line) More() bool { return len(l.words) > 0 }

// Word reads a word.
func (l *Line) Word() string {
	if !l.More() {
		l.Failf("a word is missing")
	}
	word := l.words[0]
	l.words = l.words[1:]
	return word
}

// Accept reads the given word, if it comes next.
func (l *Line) Accept(word string) bool { return l.More() && l.words[0] == word && l.Word() == word }

// Rest reads all the words that are left.
func (l *Line) Rest() (words []string) {
	words, l.words = l.words, nil
	return words
}

// Duration reads a duration, such as 300ms.
func (l *Line) Duration() time.Duration {
	d, err := time.ParseDuration(l.Word())
	if err != nil {
		l.Failf("%v", err)
	}
	return d
}

// Number reads a number.
func (l *Line) Number() float64 {
	n, err := strconv.ParseFloat(l.Word(), 64)
	if err != nil {
		l.Failf("%v", err)
	}
	return n
}

// Node reads the name of one node.
func (l *Line) Node() cluster.NodeID { return l.node(l.Word()) }

// Nodes reads a list of nodes.
func (l *Line) Nodes() (ids []cluster.NodeID) {
	if l.Accept("all") {
		for i := range l.stage.Nodes {
			ids = append(ids, cluster.NodeID(i+1))
		}
		return ids
	}
	for name := range strings.SplitSeq(strings.ReplaceAll(l.Word(), "|", ","), ",") {
		ids = append(ids, l.node(name))
	}
	return ids
}

func (l *Line) node(name string) cluster.NodeID {
	id, err := strconv.Atoi(strings.TrimPrefix(name, "n"))
	if err != nil || id < 1 || id > l.stage.Nodes {
		l.Failf("there is no node %q", name)
	}
	return cluster.NodeID(id)
}

// EachNode makes a verb that starts with a list of nodes, and acts on each.
func EachNode(act func(cluster.NodeID, *Line)) func(*Line) {
	return func(l *Line) {
		nodes := l.Nodes()
		arguments := l.words
		for _, id := range nodes {
			l.words = arguments
			act(id, l)
		}
	}
}

// EachLink makes a verb that starts with senders and receivers, and acts on each
// direction from one of those to one of these.
func EachLink(act func(from, to cluster.NodeID, l *Line)) func(*Line) {
	return EachNode(func(from cluster.NodeID, l *Line) {
		EachNode(func(to cluster.NodeID, l *Line) { act(from, to, l) })(l)
	})
}
