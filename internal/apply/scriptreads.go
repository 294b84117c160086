package apply

import "github.com/tarrow/holdfast/internal/kv"

// A script that only reads may do some milliseconds of work without a permit, and thousands can reach a state machine before it
// is found to be late. So such scripts get a fifth of the time over which they arrived, and a burst. The rest must wait for permits.
const (
	scriptReadBurst    = kv.MaxWork
	scriptReadPerMilli = 200_000
	// cheapScriptRead is the work of each that does not count. Any other read may do as much.
	cheapScriptRead = 128 << 10
)

// scriptReads is the work that they have done beyond their share.
type scriptReads struct {
	excess int64
	at     int64 // the Time of the last Work that had one
}

func (s *scriptReads) haveRoom(unixMilli int64) bool {
	passed := min(max(0, unixMilli-s.at), s.excess/scriptReadPerMilli+1)
	s.excess, s.at = max(0, s.excess-passed*scriptReadPerMilli), unixMilli
	return s.excess < scriptReadBurst
}

func (s *scriptReads) add(work int) { s.excess += int64(max(0, work-cheapScriptRead)) }
