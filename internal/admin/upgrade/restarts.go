package upgrade

import (
	"errors"
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
)

// RestartWave is the next step in restarting, with whatever program, every node that has been up for longer than some time.
// Nodes count that time themselves, so their wall clocks do not matter.
func RestartWave(s *api.Survey, longerThan time.Duration) (Wave, error) {
	if longerThan < 0 {
		return Wave{}, errors.New("that time has yet to come, so a node that restarts now would be named again; give the time at which you began")
	}
	if err := checkSurvey(s); err != nil {
		return Wave{}, err
	}
	var pending []*api.Status
	for _, status := range s.Answers() {
		if status.Uptime == 0 {
			return Wave{}, fmt.Errorf("%s runs %s, which does not say when it started; upgrade it first", status.Node, status.Version)
		}
		if status.Uptime > longerThan {
			pending = append(pending, status)
		}
	}
	w := pick(s, pending)
	w.SameProgram = true
	return w, nil
}
