package doctor

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/gateway"
	"github.com/tarrow/holdfast/internal/node"
)

// A group is hot if it takes hotFactor times the mean load of the others, and at
// least leastHotLoad commands a second. Below that, being uneven does no harm.
const (
	hotFactor    = 3
	leastHotLoad = 500
	// dominantShare is the part of a group's load from which a slot is named as the cause.
	dominantShare = 0.25
	// A group nears its ceiling once its state machine works for this share of the time.
	nearlyAlways = 0.7
)

// hotGroups leaves out a group that has only one slot, since nothing more can be done for it.
func (r *report) hotGroups() {
	loads, hottest, total := r.GroupLoads(), r.HotSlots(), 0.0
	for _, load := range loads {
		total += load.Total()
	}
	for _, g := range r.Groups {
		load, others := loads[g.ID], float64(len(r.Groups)-1)
		rate := load.Total()
		if others == 0 || rate < max(leastHotLoad, hotFactor*(total-rate)/others) || load.Size == nil || load.Size.Slots <= 1 {
			continue
		}
		cause := ""
		if i := slices.IndexFunc(hottest, func(hot node.HotSlot) bool { return hot.Group == g.ID }); i >= 0 && hottest[i].Total() >= dominantShare*rate {
			cause = fmt.Sprintf(", and slot %d has %.0f%% of its load", hottest[i].Slot, 100*min(1, hottest[i].Total()/rate))
		}
		r.add("hot-group", "group %d is hot: it takes %.0f commands a second where the others average %.0f%s; see `holdfast status --keys` and `holdfast rebalance`",
			g.ID, rate, max(0, total-rate)/others, cause)
	}
}

// fullSlots finds the load that no move of slots can relieve.
func (r *report) fullSlots() {
	loads := r.GroupLoads()
	for _, hot := range r.HotSlots() {
		load := loads[hot.Group]
		if busy := load.Busy * min(1, hot.Total()/load.Total()); hot.Total() >= leastHotLoad && busy >= nearlyAlways {
			r.add("slot-ceiling", "slot %d is near the most that a group can do: its %.0f commands a second keep group %d busy %.0f%% of the time; spread its keys over several hash tags",
				hot.Slot, hot.Total(), hot.Group, 100*busy)
		}
	}
}

const floodKind = "flood"

func (r *report) floods() {
	heldBack := 0.0
	for _, status := range r.Answers() {
		heldBack += status.Clients.Recent.HeldBack
	}
	if heldBack >= leastHotLoad {
		r.add(floodKind, "a user sends more than a group can take, so %.0f commands a second wait for their fair share; to learn which, give the --user and --password-file of an operator", heldBack)
	}
}

// NameFloods rewords a finding of a flood to name its user, if the client has the right to know.
func NameFloods(ctx context.Context, client *api.Client, config *cluster.Config, findings []Finding) {
	i := slices.IndexFunc(findings, func(f Finding) bool { return f.Kind == floodKind })
	if i < 0 {
		return
	}
	if usage, err := client.Usage(ctx, config.Nodes); err == nil && len(usage.Users) > 0 {
		user := slices.MaxFunc(usage.Users, func(a, b gateway.UserUsage) int { return cmp.Compare(a.HeldBack, b.HeldBack) })
		findings[i].Text = fmt.Sprintf("user %s sends more than a group can take, so %.0f of its %.0f commands a second wait for their fair share; see `holdfast status --clients`, and give it a rate in the users file",
			user.Name, min(user.HeldBack, user.Commands), user.Commands)
	}
}
