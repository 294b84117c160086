package sim

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tarrow/holdfast/internal/level"
)

// list is a key that is only ever appended to, each time with a new token. Its
// value is therefore its own history, and the order of writes need not be
// searched for. The key is linearizable exactly if all values seen are prefixes
// of the last, and no operation is placed before one that ended before it began.
// A write that got UNKNOWN has ended too: it may be missing, but may not come after a later operation.
type list struct {
	key     string
	cluster *Cluster
	longest string // the longest value read
	floor   int    // the greatest length that any reply has shown
	writes  []*write
	// unknown holds the writes whose last answer left them in doubt, in the order of those answers.
	unknown []*write
}

// start is what had happened to a list when an operation began.
type start struct {
	floor   int
	unknown int // how many
}

func (l *list) now() start { return start{l.floor, len(l.unknown)} }

// write is one token, which a client may have sent several times under one ID.
type write struct {
	token string
	start
	end     int // the length after it, if a reply said
	inDoubt bool
	// unanswered counts the attempts that have no reply. One whose node died stays so, and may take effect at any time.
	unanswered int
	// ceiling is the least length that was read by an operation which began when this was the last of the list's unknown writes.
	ceiling int
	// twin is the list that must get the token in the same step.
	twin *list
}

func (l *list) begin(token string) *write {
	w := &write{token: token, start: l.now(), unanswered: 1, ceiling: math.MaxInt}
	if l.cluster.options.Level < level.Sixth && slices.ContainsFunc(l.cluster.nodes, func(n *Node) bool { return n.unupgraded }) {
		w.unanswered++ // 0.4.0 gives a write no expiry
	}
	l.writes = append(l.writes, w)
	return w
}

// ended records the end of one attempt at a write. Any retry must have been counted.
func (l *list) ended(w *write, call *Call) {
	if w.inDoubt = w.inDoubt || call.InDoubt(); call.Reply != "" {
		w.unanswered--
	}
	if w.unanswered == 0 && w.inDoubt && w.end == 0 {
		l.unknown = append(l.unknown, w)
	}
}

// saw records the length that an operation found.
func (l *list) saw(began start, length int) {
	if began.unknown > 0 {
		w := l.unknown[began.unknown-1]
		w.ceiling = min(w.ceiling, length)
	}
}

// wrote records the reply to a write, which left the value at this length.
func (l *list) wrote(w *write, length int) {
	if length-len(w.token) < w.floor || w.end != 0 && w.end != length {
		l.cluster.Failf("%s: %s was written at %d, but the value had reached %d", l.key, w.token, length-len(w.token), max(w.floor, w.end))
	}
	w.end, l.floor = length, max(l.floor, length)
}

// read records the reply to a read.
func (l *list) read(call *Call, began start, value string) {
	l.saw(began, len(value))
	shared := min(len(value), len(l.longest))
	switch {
	case len(value) < began.floor:
		l.cluster.Failf("stale read: %s answered %v with %d bytes of %s, which had reached %d", call.Node.Name, call, len(value), l.key, began.floor)
	case value[:shared] != l.longest[:shared]:
		l.cluster.Failf("%s forked: it was read as %q and as %q", l.key, l.longest, value)
	case len(value) > shared:
		l.longest = value
	}
	l.floor = max(l.floor, len(value))
}

// audit explains every token of the last value read, and every write.
func (l *list) audit() {
	fail, explained := l.cluster.Failf, 0
	for _, w := range l.writes {
		at := strings.Index(l.longest, w.token)
		switch {
		case at < 0 && w.end == 0:
			continue
		case at < 0:
			fail("%s: %s was acknowledged and is lost", l.key, w.token)
		case at != strings.LastIndex(l.longest, w.token):
			fail("%s: %s was applied twice", l.key, w.token)
		case w.end == 0 && !w.inDoubt:
			fail("%s: %s was refused and yet applied", l.key, w.token)
		case at < w.floor || w.end != 0 && w.end != at+len(w.token):
			fail("%s: %s is at %d, but began after %d and was answered with %d", l.key, w.token, at, w.floor, w.end)
		}
		l.saw(w.start, at)
		explained += len(w.token)
	}
	if explained != len(l.longest) {
		fail("%s holds something that nobody wrote: %q", l.key, l.longest)
	}
	ceiling := math.MaxInt
	for _, w := range slices.Backward(l.unknown) {
		if ceiling = min(ceiling, w.ceiling); strings.Index(l.longest, w.token) >= ceiling {
			fail("%s: %s got UNKNOWN, and took effect after a later operation that found only %d bytes", l.key, w.token, ceiling)
		}
	}
}

// checkTwins checks that one read of two lists saw no half of a write to both.
func (l *list) checkTwins(value, twinValue string) {
	for _, w := range l.writes {
		if w.twin != nil && strings.Contains(value, w.token) != strings.Contains(twinValue, w.token) {
			l.cluster.Failf("%s is in only one of %s and %s", w.token, l.key, w.twin.key)
		}
	}
}

// values returns the strings in a reply, with "" for a null. None holds a newline.
func values(reply string) (found []string) {
	for lines := strings.Split(reply, "\r\n"); len(lines) > 1; lines = lines[1:] {
		switch lines[0][0] {
		case '_':
			found = append(found, "")
		case '$':
			lines = lines[1:]
			found = append(found, lines[0])
		}
	}
	return found
}

func integer(reply string) int {
	n, _ := strconv.Atoi(strings.Trim(reply, ":\r\n"))
	return n
}
