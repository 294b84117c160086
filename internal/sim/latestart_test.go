package sim

import (
	"io"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

// A commit over these lines can take half of a write's time, so one that started with less could be left in doubt.
// That is too rare to count. But the age at which writes are refused shows for how long they were tried.
func TestAWriteIsNotStartedLateOnAFullLine(t *testing.T) {
	sweep(t, 1, 1, func(number int, trace io.Writer) error {
		e := narrowCase(1+6*number, trace, mode{}) // 15 nodes, and buffers of 5 ms
		e.Room, e.Lasts = 0.3, 6*time.Second
		return e.judge(func(r NarrowRun, require func(bool, string, ...any)) {
			refused, late := 0, 0
			for _, one := range r.requests {
				if one.write && one.refused {
					if refused++; one.took >= core.Deadline/2 {
						late++
					}
				}
			}
			require(refused > 0 && late == 0, "%d of %d refused writes had used half of their time", late, refused)
		})
	})
}
