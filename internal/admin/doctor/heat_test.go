package doctor

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/heat"
	"github.com/tarrow/holdfast/internal/node"
)

func TestAHotGroupIsNamedWhileSomethingCanBeDone(t *testing.T) {
	for _, c := range []struct {
		hot, cold float64 // reads a second at each of a group's five replicas
		slots     int
		want      string
	}{
		{1000, 200, 4096, "[{hot-group group 2 is hot: it takes 5000 commands a second where the others average 1000, and slot 9000 has 80% of its load;"},
		{1000, 200, 1, "[]"},
		{1000, 500, 4096, "[]"},
		{50, 0, 4096, "[]"},
	} {
		w := newWorld(5, 4)
		for _, status := range w.statuses {
			for _, g := range status.Groups {
				load := node.GroupLoad{ID: g.ID, Served: heat.Served{Load: heat.Load{Reads: c.cold}}}
				if g.ID == 2 {
					load.Reads = c.hot
				}
				if g.Role == "leader" {
					load.Size = &node.GroupSize{Slots: c.slots}
				}
				status.Load.Groups = append(status.Load.Groups, load)
			}
			status.Load.HotSlots = []node.HotSlot{{SlotLoad: heat.SlotLoad{Slot: 9000, Load: heat.Load{Reads: 0.8 * c.hot}}, Group: 2}}
		}
		if got := fmt.Sprint(Diagnose(api.NewSurvey(w.config, w.statuses, w.unreachable))); !strings.HasPrefix(got, c.want) {
			t.Errorf("%+v gave %s", c, got)
		}
	}
}

func TestASlotIsNamedWhenItAloneKeepsItsGroupBusy(t *testing.T) {
	for _, c := range []struct {
		busy, share float64
		want        string
	}{
		{0.9, 0.9, "[{slot-ceiling slot 9000 is near the most that a group can do: its 4500 commands a second keep group 0 busy 81% of the time;"},
		{0.9, 0.5, "[]"},
		{0.5, 1, "[]"},
	} {
		w := newWorld(5, 1)
		for _, status := range w.statuses {
			status.Load.Groups = []node.GroupLoad{{Served: heat.Served{Load: heat.Load{Writes: 1000}}, Busy: c.busy}}
			status.Load.HotSlots = []node.HotSlot{{SlotLoad: heat.SlotLoad{Slot: 9000, Load: heat.Load{Writes: 1000 * c.share}}}}
		}
		if got := fmt.Sprint(Diagnose(api.NewSurvey(w.config, w.statuses, w.unreachable))); !strings.HasPrefix(got, c.want) {
			t.Errorf("%+v gave %s", c, got)
		}
	}
}
