package slowlog

import (
	"testing"
	"time"
)

func TestAFloodOfSlowCommandsCostsLittle(t *testing.T) {
	log, admitted := New(), 0
	for now := time.Duration(0); now < time.Second; now += 10 * time.Microsecond {
		if log.Admits(time.Millisecond, now) {
			t.Fatal("a quick command was admitted")
		} else if log.Admits(time.Second, now) {
			log.Add(Entry{})
			admitted++
		}
	}
	if latest := log.Latest(MaxLength); admitted != MaxLength+100 || len(latest) != defaultLength || latest[0].ID != admitted-1 {
		t.Errorf("%d were admitted, and %d kept, up to ID %d", admitted, len(latest), latest[0].ID)
	}
}
