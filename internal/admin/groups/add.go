package groups

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/operate"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

// foundedAtOnce bounds the groups of one revision, since each replica costs its node some syncs.
const foundedAtOnce = 64

// Wanted describes the groups to add.
type Wanted struct {
	// Count includes those that an earlier command has left unfinished.
	Count int
	// On names the nodes to choose among. By default those are all that can take a replica, but for idle spares and drained nodes.
	On []string
	// Load, which may be nil, is each node's measured load by its name, in any unit. It counts as much as the number of replicas does.
	Load map[string]float64
}

// Add returns once the groups have leaders and may take slots. They have none yet. Now is the config that lists them.
func Add(ctx context.Context, client *api.Client, config *cluster.Config, w Wanted, out io.Writer) (added []int, now *cluster.Config, err error) {
	o, unfinished := &operator{client, config, out}, config.GroupsThatAre(cluster.GroupFounding)
	if room := int(cluster.CatalogID) - config.NextGroupID() + len(unfinished); w.Count < 0 || w.Count > room {
		return nil, config, fmt.Errorf("cannot add %d groups: IDs are never used again, and %d are left", w.Count, room)
	}
	if _, err = o.firstSurvey(ctx); err == nil && len(unfinished) > 0 {
		o.say("finishing the groups %v, which an earlier command began", unfinished)
		added, err = o.open(ctx, unfinished)
	}
	for err == nil && len(added) < w.Count {
		var founded, opened []int
		if founded, err = o.found(ctx, w, min(w.Count-len(added), foundedAtOnce)); err == nil {
			opened, err = o.open(ctx, founded)
		}
		if added = append(added, opened...); err == nil && len(opened) < len(founded) {
			err = fmt.Errorf("only %d of %d groups were added; see holdfast doctor, and then add the rest", len(added), w.Count)
		}
	}
	return added, o.config, err
}

// found has the catalog record some groups.
func (o *operator) found(ctx context.Context, w Wanted, count int) (ids []int, err error) {
	// A node cannot be a founder until it has the cluster's ID, which takes a moment after it first starts.
	survey, err := o.await(ctx, stragglersWait, func(s *api.Survey) bool {
		return !slices.ContainsFunc(s.Answers(), func(status *api.Status) bool { return status.FoundingToken == 0 })
	})
	if err != nil {
		return nil, err
	}
	records, err := plan(survey, w, count)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		ids = append(ids, int(record.ID))
	}
	return ids, o.proposeChange(ctx, cluster.Proposal{Kind: cluster.AddGroups, Groups: records})
}

// plan returns the records of the next groups.
func plan(s *api.Survey, w Wanted, count int) (records []cluster.GroupRecord, err error) {
	nodes, err := candidates(s, w.On)
	if err != nil {
		return nil, err
	}
	placer := newPlacer(s, nodes, w.Load)
	for i := range count {
		voters, err := placer.Next()
		if err != nil {
			return nil, fmt.Errorf("%w; name others with --on, or mend those that holdfast doctor names", err)
		}
		record := cluster.GroupRecord{ID: cluster.GroupID(s.Cluster.NextGroupID() + i)}
		for _, id := range voters {
			record.Founders = append(record.Founders, cluster.Founder{Node: id, Token: s.Statuses[s.Cluster.Name(id)].FoundingToken})
		}
		records = append(records, record)
	}
	return records, nil
}

func newPlacer(s *api.Survey, candidates []cluster.Node, measured map[string]float64) *cluster.Placer {
	placer, ids, total := s.Cluster.NewPlacer(candidates), map[string]cluster.NodeID{}, 0.0
	for _, n := range s.Cluster.Nodes {
		ids[n.Name], total = n.ID, total+measured[n.Name]
	}
	for _, g := range s.Groups {
		var members []cluster.NodeID
		for _, name := range slices.Concat(g.Voters, g.Learners) {
			members = append(members, ids[name])
		}
		placer.Count(members, ids[g.Leader])
	}
	for name, load := range measured {
		if total > 0 {
			placer.Burden(ids[name], load/total*float64(len(s.Groups)*s.Cluster.Replicas))
		}
	}
	return placer
}

func candidates(s *api.Survey, named []string) (nodes []cluster.Node, err error) {
	for _, name := range named {
		n, err := s.Cluster.Named(name)
		if err != nil {
			return nil, err
		}
		if why := unfit(n, s.Statuses[name]); why != "" {
			return nil, fmt.Errorf("%s cannot found a group: %s", name, why)
		}
	}
	held, _ := s.Load()
	holds := s.Holds()
	for _, n := range s.Cluster.Nodes {
		inService := held[n.Name] > 0 || !n.Spare && !holds.Drained(n)
		if slices.Contains(named, n.Name) || len(named) == 0 && unfit(n, s.Statuses[n.Name]) == "" && inService {
			nodes = append(nodes, n)
		}
	}
	return nodes, nil
}

// unfit says why a node cannot be a founder, if it cannot.
func unfit(n cluster.Node, status *api.Status) string {
	switch {
	case n.Retired:
		return "it is retired"
	case status == nil:
		return "it does not answer"
	case status.Disk.Full:
		return "its disk is full"
	case status.FoundingToken == 0:
		return "it has yet to hear from the catalog"
	}
	return ""
}

// open lets those of some new groups take slots that elect a leader in time, and abandons the others.
func (o *operator) open(ctx context.Context, ids []int) (opened []int, err error) {
	began := time.Now()
	survey, err := o.await(ctx, patience+10*o.config.ElectionTimeout, func(s *api.Survey) bool {
		return !slices.ContainsFunc(ids, func(id int) bool {
			return !isBorn(s.Group(id)) || !isWhole(s.Group(id)) && time.Since(began) < stragglersWait
		})
	})
	if err != nil {
		return nil, err
	}
	var unborn []int
	for _, id := range ids {
		if g := survey.Group(id); isBorn(g) {
			opened = append(opened, id)
			o.say("group %d: founded on %s, and led by %s", id, strings.Join(g.Voters, ", "), g.Leader)
		} else {
			unborn = append(unborn, id)
			o.say("group %d: elected no leader, so it is abandoned", id)
		}
	}
	if err := o.raise(ctx, opened); err != nil {
		return nil, err
	}
	if err := o.proposeChange(ctx, about(cluster.OpenGroups, opened...)); err != nil {
		return nil, err
	}
	return opened, o.proposeChange(ctx, about(cluster.AbandonGroups, unborn...))
}

// raise brings new groups, which are founded at the fourth level, to that of the cluster.
func (o *operator) raise(ctx context.Context, ids []int) error {
	steps := operate.Operator{Nodes: o.client, Cluster: o.config, Parallel: foundedAtOnce, Patience: patience, Progress: io.Discard}
	return steps.Run(ctx, func(s *api.Survey) ([]operate.Task, error) {
		catalog := s.Group(api.CatalogID)
		if !catalog.Led || catalog.Level == 0 {
			return []operate.Task{{Group: api.CatalogID, Wait: "it has no leader; see holdfast doctor"}}, nil
		}
		// A silent founder holds up nothing, since finalize has already vouched for every node's program.
		tasks, err := operate.RaiseLevel(levelOf(s, ids), slices.Collect(maps.Keys(s.Unreachable)))(s)
		return slices.DeleteFunc(tasks, func(task operate.Task) bool { return !slices.Contains(ids, task.Group) }), err
	})
}

// levelOf returns the catalog's level, unless all the other groups are below that, as after the restore of an older backup.
// Slots could move from those into a group of a higher level, and not back.
func levelOf(s *api.Survey, added []int) level.Level {
	var highest level.Level
	for _, g := range s.Groups {
		if !slices.Contains(added, g.ID) && s.Cluster.Group(g.ID).State != cluster.GroupFounding {
			highest = max(highest, g.Level)
		}
	}
	catalog := s.Group(api.CatalogID).Level
	return min(cmp.Or(highest, catalog), catalog)
}

func isBorn(g api.Group) bool { return g.Led && g.Birth != 0 }

func isWhole(g api.Group) bool {
	return !slices.ContainsFunc(g.Voters, func(name string) bool { return !g.Replicas[name].Ready })
}
