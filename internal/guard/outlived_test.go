package guard

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// An earlier process began at 500, by a clock that was ahead. The rebuilt log began at 100, and a reboot has taken it past that.
func TestAClockThatWasOnceAheadAccusesNobodyAfterAReboot(t *testing.T) {
	n := NewNode(1, TimingFor(300*time.Millisecond), nil, nil, time.Second, 900)
	n.Skips = []Skip{{From: 120, To: 900}}
	n.noteOutlived(500)
	n.ensurePeer(2).Receive(Heartbeat{Stamp: 1, HasRecord: true, Recorded: 510})
	var symptom error
	if n.RolledBack() {
		symptom = errors.New("a peer's record of the earlier process makes the sound disk old")
	}
	knownbug.Expect(t, "N213", symptom)
}
