package history

import (
	"io"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// MarkLimit is how long a leader tries to answer for a group. The other groups' answers wait as long.
const MarkLimit = time.Second

// Request is the body of POST /log, by which the follower asks a node about the groups that it leads.
type Request struct {
	// After says how far the history has saved each group's log. It is zero for a group that is new to it.
	After map[int]replica.Position `json:"after"`
	// Bytes bounds the entries, roughly.
	Bytes int64 `json:"bytes"`
	// Age is how far back the latest moment is that can be restored. The node only reports it.
	Age time.Duration `json:"age"`
}

// Answer is a leader's answer about one group.
type Answer struct {
	Group   int          `json:"group"`
	Refusal string       `json:"refusal,omitempty"`
	Mark    core.LogMark `json:"mark"`
	// Log begins where the request asked, or else at the mark. It may stop short of the mark.
	Log wal.Tail `json:"-"`
	// Arrived is the follower's to set, by its own steady clock.
	Arrived time.Duration `json:"-"`
	// Wall is the follower's wall clock at about that moment, in Unix milliseconds.
	Wall int64 `json:"-"`
}

// bounds gives the time of the mark. If most of the group's wall clocks have been set back, either they are
// wrong or the group once believed a jump. Only then does the follower's wall clock count, and it chooses between the two.
func (a Answer) bounds() (earliest, latest int64, byWalls bool) {
	m := a.Mark
	if m.LeastAhead > 0 && a.Wall < m.Earliest-m.LeastAhead/2 {
		return m.Earliest - m.MostAhead, m.Earliest - m.LeastAhead, true
	}
	return m.Earliest, m.Latest, false
}

// IsBehind reports whether the entries stop short of the mark.
func (a Answer) IsBehind() bool { return lastOf(a.Log) != a.Mark.End }

// WriteAnswers writes the reply to a Request.
func WriteAnswers(w io.Writer, answers []Answer) error {
	var tails []wal.Tail
	for _, a := range answers {
		tails = append(tails, a.Log)
	}
	return encode(w, answers, tails)
}

// ReadAnswers reads what WriteAnswers wrote. The marks come first, and it looks at the clock as soon as it has them.
func ReadAnswers(r io.Reader, clock func() time.Duration) (answers []Answer, _ error) {
	records := newRecordReader(r)
	if err := records.head(&answers); err != nil {
		return nil, err
	}
	arrived := clock()
	tails, err := records.tails(len(answers))
	if err != nil {
		return nil, err
	}
	for i := range answers {
		answers[i].Log, answers[i].Arrived = tails[i], arrived
	}
	return answers, nil
}
