package operations

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// Each reboot loses its seal, so a wave that came too soon would stop a group.
func TestEveryMachineRebootsInWaves(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	p, c := program(labtest.Binary(t)), labtest.Start(t, lab.Options{Nodes: 6, Groups: 2, Replicas: 3, Direct: true})
	storeEveryKind(t, c)
	began, rebooted := "--started-before="+time.Now().Format(time.RFC3339Nano), map[string]bool{}
	for wave := p.nextWave(t, c, began); !wave.Done; wave = p.nextWave(t, c, began) {
		for _, name := range wave.Restart {
			must(t, c.Node(name).PowerCut())
			must(t, c.Node(name).Start())
			rebooted[name] = true
		}
	}
	if len(rebooted) != len(c.Nodes()) {
		t.Errorf("only %v rebooted", rebooted)
	}
	eventually(t, func() error { return c.WaitReady(t.Context()) })
	expectEveryKind(t, c)
}
