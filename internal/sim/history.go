package sim

import (
	"strconv"
	"strings"
)

// list is a key that is only ever appended to, each time with a new token. Its
// value is therefore its own history, and the order of writes need not be
// searched for. The key is linearizable exactly if all values seen are prefixes
// of the last, and no operation is placed before one that ended before it began.
type list struct {
	key     string
	cluster *Cluster
	longest string // the longest value read
	floor   int    // the greatest length that any reply has shown
	writes  []*write
}

// write is one token, which a client may have sent several times under one ID.
type write struct {
	token   string
	floor   int // the list's, when the write began
	end     int // the length after it, if a reply said
	inDoubt bool
	// twin is the list that must get the token in the same step.
	twin *list
}

func (l *list) begin(token string) *write {
	w := &write{token: token, floor: l.floor}
	l.writes = append(l.writes, w)
	return w
}

// wrote records the reply to a write, which left the value at this length.
func (l *list) wrote(w *write, length int) {
	if length-len(w.token) < w.floor || w.end != 0 && w.end != length {
		l.cluster.Failf("%s: %s was written at %d, but the value had reached %d", l.key, w.token, length-len(w.token), max(w.floor, w.end))
	}
	w.end, l.floor = length, max(l.floor, length)
}

// read records the reply to a read that began when the list had this floor.
func (l *list) read(call *Call, floor int, value string) {
	shared := min(len(value), len(l.longest))
	switch {
	case len(value) < floor:
		l.cluster.Failf("stale read: %s answered %v with %d bytes of %s, which had reached %d", call.Node.Name, call, len(value), l.key, floor)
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
		explained += len(w.token)
	}
	if explained != len(l.longest) {
		fail("%s holds something that nobody wrote: %q", l.key, l.longest)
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
