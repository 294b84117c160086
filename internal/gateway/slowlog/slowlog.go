package slowlog

import (
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// These are as in Redis.
const (
	defaultThreshold = 10 * time.Millisecond
	defaultLength    = 128
	maxWords         = 32
	maxWordBytes     = 128
)

// MaxLength bounds Log.Length.
const MaxLength = 1024

// On a slow link or an overloaded node every command is slow. So a log takes
// MaxLength commands at once, and after that only one in each gap.
const gap = 10 * time.Millisecond

// Entry is one slow command.
type Entry struct {
	Node  string        `json:"node,omitempty"` // for whoever merges several nodes' to set
	ID    int           `json:"id"`
	At    time.Time     `json:"at"`
	Took  time.Duration `json:"took"`
	Words []string      `json:"words"`
	// These are of the client.
	Address string `json:"address"`
	Name    string `json:"name"`
	User    string `json:"user"`

	RequestID string `json:"request_id,omitempty"` // if the client gave one
	Group     int    `json:"group"`                // or -1 if the command had no single one
	// These three add up to Took. Queued is at the client's own node, Forwarding is until the last attempt
	// to reach a leader began, and Committing is from then on.
	Queued     time.Duration `json:"queued"`
	Forwarding time.Duration `json:"forwarding"`
	Committing time.Duration `json:"committing"`
	Attempts   int           `json:"attempts"`
}

// Log is safe for concurrent use.
type Log struct {
	// Threshold is the least time of a slow command, in microseconds. None is slow if it is negative.
	Threshold atomic.Int64
	// Length is how many entries are kept.
	Length atomic.Int64

	paidUntil atomic.Int64 // each entry moves this time on by one gap

	mu      sync.Mutex
	entries []Entry // oldest first
	nextID  int
}

// New returns an empty log with the default settings.
func New() *Log {
	l := &Log{}
	l.Threshold.Store(defaultThreshold.Microseconds())
	l.Length.Store(defaultLength)
	return l
}

// Admits reports whether a command should be added. Now is on any monotonic clock. A nil log admits none.
func (l *Log) Admits(took, now time.Duration) bool {
	if l == nil {
		return false
	}
	if threshold := l.Threshold.Load(); threshold < 0 || took.Microseconds() < threshold {
		return false
	}
	for {
		paid := time.Duration(l.paidUntil.Load())
		if paid >= now+MaxLength*gap {
			return false
		}
		if l.paidUntil.CompareAndSwap(int64(paid), int64(max(paid, now)+gap)) {
			return true
		}
	}
}

// Add gives an entry the next ID, and keeps it.
func (l *Log) Add(e Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.ID, l.nextID = l.nextID, l.nextID+1
	l.entries = append(l.entries, e)
	l.entries = l.last(MaxLength)
}

func (l *Log) last(most int) []Entry {
	return l.entries[len(l.entries)-min(len(l.entries), most, int(l.Length.Load())):]
}

// Latest returns at most so many entries, newest first.
func (l *Log) Latest(most int) []Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	latest := slices.Clone(l.last(most))
	slices.Reverse(latest)
	return latest
}

// Reset drops every entry.
func (l *Log) Reset() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = nil
}

// Abridge copies the words of a command, and cuts it short as Redis does.
func Abridge(words iter.Seq[[]byte]) (kept []string) {
	count := 0
	for word := range words {
		switch count++; {
		case count > maxWords:
		case len(word) > maxWordBytes:
			kept = append(kept, fmt.Sprintf("%s... (%d more bytes)", word[:maxWordBytes], len(word)-maxWordBytes))
		default:
			kept = append(kept, string(word))
		}
	}
	if count > maxWords {
		kept[maxWords-1] = fmt.Sprintf("... (%d more arguments)", count-maxWords+1)
	}
	return kept
}
