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

func TestAStutterAtTheLastLookHidesNoLoss(t *testing.T) {
	look := func(stutters bool) *api.Survey {
		w := newWorld(5, 1)
		w.harm("a", "b", link.Direction{Loss: 0.3}, 0)
		if stutters {
			w.harm("n3", "b", link.Direction{Loss: 0.3, Full: true, Queue: 23 * time.Millisecond}, 0)
			w.harm("n0", "n4", link.Direction{Loss: 0.3, Full: true, Queue: 23 * time.Millisecond}, 0)
		}
		return w.survey()
	}
	if got := texts(lasting([]*api.Survey{look(false), look(false), look(true)})); got != "zone a to zone b loses 30%" {
		t.Errorf("doctor said %q", got)
	}
}
