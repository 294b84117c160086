package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestKeysExpireByClocksThatJumpedOnceAnOperatorAcceptsThem(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Faulty: true, Direct: true})
	connection := plainClient(t, c)
	must(t, connection.Do(t.Context(), "SET", "offer", "open", "EXAT", time.Now().Add(30*time.Minute).Unix()).Err())
	time.Sleep(time.Second) // for every node to take its steady time from the others
	_, err := c.Inject(t.Context(), lab.Fault{Kind: lab.Clock, Nodes: []string{"all"}, Jump: time.Hour})
	must(t, err)
	awaitCount := func(want int64) {
		t.Helper()
		eventually(t, func() error {
			if got, err := connection.Exists(t.Context(), "offer").Result(); got != want || err != nil {
				return fmt.Errorf("EXISTS gave %d, %v; want %d", got, err, want)
			}
			return nil
		})
	}
	awaitWords(t, c, "doctor", "run holdfast accept-clocks")
	awaitCount(1)
	operate(t, c, "accept-clocks")
	awaitCount(0)
	awaitSilentDoctor(t, c)

	must(t, c.Node("n4").Stop())
	program(labtest.Binary(t)).fails(t, "n4: ", privileged(c, "accept-clocks")...)
}
