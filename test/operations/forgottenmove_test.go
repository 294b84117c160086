package operations

import (
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestASourceThatHasForgottenAMoveWaitsWhileNoNodeCanRemindIt(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 2, Groups: 2, Replicas: 1, Direct: true})
	source, _, err := c.Leader(t.Context(), 0)
	must(t, err)
	target, _, err := c.Leader(t.Context(), 1)
	must(t, err)
	must(t, plainClient(t, c).Set(t.Context(), "{c}", "old", 0).Err())
	rollBack, err := source.CopyDisk()
	must(t, err)
	operate(t, c, "move-slots", "7000-7999", "--to", "1")
	must(t, plainClient(t, c).Set(t.Context(), "{c}", "new", 0).Err())
	must(t, target.Stop())
	must(t, rollBack())
	_, err = c.Run(t.Context(), append([]string{"vouch", "--accept-loss"}, source.Flags()...)...)
	must(t, err)
	must(t, target.Wipe()) // so that it answers the census, and knows nothing
	must(t, target.Start())
	must(t, source.Start())
	eventually(t, func() error { return redisClient(t, c, source).Set(t.Context(), "{b}", "never moved", 0).Err() })

	var symptom error
	if value, err := redisClient(t, c, source).Get(t.Context(), "{c}").Result(); err == nil {
		symptom = fmt.Errorf("the slot's earlier owner answered %q", value)
	}
	knownbug.Expect(t, "M32", symptom)
}
