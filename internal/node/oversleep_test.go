package node

import (
	"testing"
	"time"
)

func TestThePaceLearnsHowMuchItsGapsOverrun(t *testing.T) {
	for _, late := range []time.Duration{0, 100 * time.Microsecond} {
		p, now := newPace(8), time.Second
		for range 1000 {
			p.ended, p.earliest = now, now+maxGap/2
			now = p.earliest + late
			p.begin(now)
		}
		if (p.oversleep - late).Abs() > time.Microsecond {
			t.Errorf("gaps that overran by %s were measured as %s", late, p.oversleep)
		}
	}
}
