package doctor

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/bubble"
	"github.com/tarrow/holdfast/internal/link"
)

func TestALinkIsFullOnlyIfItOutlastsAStutter(t *testing.T) {
	for name, test := range map[string]struct {
		queueEnds, takesUnder time.Duration
		want                  string
	}{
		"long ago":           {-link.FullFor, 2 * time.Second, ""},
		"at the first look":  {0, 7 * time.Second, ""},
		"at the middle look": {lookGap, 7 * time.Second, ""},
		"never":              {time.Hour, 7 * time.Second, "everything sent to n3 is full: packets queue for 40ms"},
	} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			look := func(after time.Duration) *api.Survey {
				w := newWorld(5, 1)
				if time.Sleep(after); time.Since(began) < test.queueEnds+link.FullFor {
					w.harm("", "n3", link.Direction{Full: true, Queue: 40 * time.Millisecond}, 0)
				}
				return w.survey()
			}
			findings, _ := confirmFull(t.Context(), func() ([]Finding, []Line) {
				return lasting([]*api.Survey{look(0), look(lookGap), look(lookGap)}), nil
			})
			if got, took := texts(findings), time.Since(began); got != test.want || took >= test.takesUnder {
				t.Errorf("of a queue that ends %s, doctor said %q after %v", name, got, took)
			}
		})
	}
}
