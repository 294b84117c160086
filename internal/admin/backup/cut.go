package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/files"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

const (
	// firstPauseLimit is how long writes may wait at first, on fast links. A pause that succeeds lasts only
	// as long as the slowest leader takes to answer. Each that fails doubles the limit.
	firstPauseLimit = 40 * time.Millisecond
	// restPerPause is how many times as long as a failed pause the writes are then left alone.
	restPerPause = 10
	maxCutTries  = 30
)

var (
	errBelowCuts = errors.New("the cluster is below level 6, until `holdfast finalize`")
	errCutLost   = errors.New("no node that answers holds it as of the backup's cut")
)

// cut is one moment of the whole cluster, as of which its replicas hold their data.
type cut struct {
	entry.Cut
	// Holders names the nodes that each group had then.
	Holders map[int][]string `json:"holders"`
}

func cutPath(dir string) string { return files.Join(claimPath(dir), "cut.json") }

// readCut returns the cut that an earlier run made, or nil.
func readCut(dir string) (*cut, error) {
	text, err := files.Read(cutPath(dir))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	c := new(cut)
	if err != nil || json.Unmarshal(text, c) != nil || c.Try == 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s is damaged; begin again in an empty directory", cutPath(dir)))
	}
	return c, nil
}

func (c *cut) name() entry.Cut {
	if c == nil {
		return entry.Cut{}
	}
	return c.Cut
}

// admits reports whether an earlier run's file is of the cut. A backup with none can use any.
func (c *cut) admits(r receipt) bool { return c == nil || r.Cut == c.Cut }

func (c *cut) groups() []int { return slices.Sorted(maps.Keys(c.Holders)) }

// cutter makes a backup's cut. Package core says why its two rounds give one.
type cutter struct {
	client   *api.Client
	layout   *layout
	progress *progress
	patience time.Duration

	latest entry.Cut
	// asked has every node that may hold data for any of the tries.
	asked map[string]cluster.Node
}

// leader is a node, with the groups that it leads, and its last answer.
type leader struct {
	cluster.Node
	groups []cluster.GroupID
	api.CutReply
}

// cut tries until it has one, or fails with errBelowCuts if the cluster makes none.
func (c *cutter) cut(ctx context.Context, survey *api.Survey) (*cut, error) {
	c.latest = entry.Cut{Backup: rand.Uint64()}
	for limit := firstPauseLimit; ; survey = nil {
		var leaders []*leader
		var took time.Duration
		var err error
		if survey, leaders, took, err = c.rehearse(ctx, survey); err != nil {
			return nil, err
		}
		c.latest.Try++
		made := c.describe(survey)
		limit = min(max(limit, 4*took), core.MaxPause)
		paused, err := c.try(ctx, leaders, limit)
		if err != nil {
			paused, limit = limit, 2*limit
		} else if missing := unowned(leaders, survey.Cluster.Groups); missing > 0 {
			err = fmt.Errorf("%d of the slots were between two groups, or have none; see `holdfast doctor`", missing)
		} else {
			c.progress.say("cut %d groups at one moment; their leaders paused within %s", len(made.Holders), paused.Round(100*time.Microsecond))
			return made, nil
		}
		if c.latest.Try == maxCutTries || ctx.Err() != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		}
		c.progress.say("the cut: trying again: %v", err)
		if err := sleep(ctx, max(restPerPause*paused, time.Duration(c.latest.Try)*roundPause)); err != nil {
			return nil, err
		}
	}
}

// rehearse waits until every group's leader says that it could pause, so that no write waits for a group that cannot.
// That also opens the connections, and shows how long a round takes. The survey may be nil.
func (c *cutter) rehearse(ctx context.Context, survey *api.Survey) (_ *api.Survey, leaders []*leader, took time.Duration, err error) {
	for since, told := time.Now(), false; ; survey, told = nil, true {
		if survey == nil {
			survey = c.client.Survey(ctx, c.layout.current(ctx))
		}
		if err := c.layout.check(ctx, survey); err != nil {
			return nil, nil, 0, err
		}
		began := time.Now()
		if leaders, err = leadersOf(survey); err == nil {
			err = c.askEach(ctx, leaders, func(l *leader) api.CutRequest { return api.CutRequest{Action: api.PauseWrites, Groups: l.groups} })
		}
		if err == nil || errors.Is(err, errBelowCuts) || errors.Is(err, api.ErrDenied) || told && time.Since(since) > c.patience {
			return survey, leaders, time.Since(began), err
		}
		if !told {
			c.progress.say("the cut: waiting: %v", err)
		}
		if err := sleep(ctx, 5*roundPause); err != nil {
			return nil, nil, 0, err
		}
	}
}

func leadersOf(survey *api.Survey) (leaders []*leader, err error) {
	named := map[string]*leader{}
	for _, group := range survey.Cluster.GroupsThatAre(cluster.GroupOpen) {
		g := survey.Group(group)
		n, unknown := survey.Cluster.Named(g.Leader)
		switch {
		case g.Led && g.Level != 0 && g.Level < level.Sixth:
			return nil, errBelowCuts
		case !g.Led || unknown != nil:
			err = cmp.Or(err, fmt.Errorf("group %d: %w", group, errNoLeader))
			continue
		case named[n.Name] == nil:
			named[n.Name] = &leader{Node: n}
		}
		named[n.Name].groups = append(named[n.Name].groups, cluster.GroupID(group))
	}
	return slices.Collect(maps.Values(named)), err
}

// describe returns the cut that the next try will make.
func (c *cutter) describe(survey *api.Survey) *cut {
	next := &cut{Cut: c.latest, Holders: map[int][]string{}}
	for _, group := range survey.Cluster.GroupsThatAre(cluster.GroupOpen) {
		g := survey.Group(group)
		next.Holders[group] = slices.Concat(g.Voters, g.Learners)
	}
	c.noteHolders(next, survey.Cluster)
	return next
}

func (c *cutter) noteHolders(of *cut, config *cluster.Config) {
	c.latest = of.Cut
	for _, names := range of.Holders {
		for _, name := range names {
			if n, err := config.Named(name); err == nil {
				c.asked[name] = n
			}
		}
	}
}

// try runs the two rounds, and returns how long the first took. If that fails, the pauses end by themselves.
func (c *cutter) try(ctx context.Context, leaders []*leader, limit time.Duration) (paused time.Duration, _ error) {
	began := time.Now()
	pausing, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("no answer in %s", limit.Round(time.Millisecond)))
	defer cancel()
	err := c.askEach(pausing, leaders, func(l *leader) api.CutRequest {
		return api.CutRequest{Action: api.PauseWrites, Groups: l.groups, Limit: limit}
	})
	if paused = time.Since(began); err != nil {
		return paused, err
	}
	return paused, c.askEach(ctx, leaders, func(l *leader) api.CutRequest {
		return api.CutRequest{Action: api.MarkCut, Pauses: l.Pauses, Cut: c.latest}
	})
}

// askEach asks all the leaders at once, and returns when every one has answered or failed.
func (c *cutter) askEach(ctx context.Context, leaders []*leader, request func(*leader) api.CutRequest) error {
	failures := make([]error, len(leaders))
	var asking sync.WaitGroup
	for i, l := range leaders {
		asking.Go(func() {
			var err error
			if l.CutReply, err = c.client.AskAboutCut(ctx, l.Node, request(l)); err != nil {
				failures[i] = fmt.Errorf("%s: %w", l.Name, err)
			}
		})
	}
	asking.Wait()
	return cmp.Or(failures...)
}

// unowned counts the slots that no group served at its mark: they had been released and not yet adopted, or had gone to a group that was not cut.
func unowned(leaders []*leader, foundedGroups int) int {
	var parts []*part
	for _, l := range leaders {
		for _, g := range l.groups {
			claims, moved := l.Claims[g]
			if !moved {
				claims = kv.FirstOwnership(g, foundedGroups).Claims
			}
			parts = append(parts, &part{group: int(g), claims: claims})
		}
	}
	return len(assignSlots(parts, 0))
}

// end lets the nodes release their data. One that misses this hears of it from its groups' leaders, or gives up in time.
func (c *cutter) end(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), api.StepLimit/2)
	defer cancel()
	var holders []*leader
	for _, n := range c.asked {
		holders = append(holders, &leader{Node: n})
	}
	_ = c.askEach(ctx, holders, func(*leader) api.CutRequest { return api.CutRequest{Action: api.EndCut, Cut: c.latest} })
	clear(c.asked)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(d):
		return nil
	}
}

// chooseCut finds the cut that an earlier run made, or makes one, or says why the backup will have none.
func (t *taking) chooseCut(ctx context.Context, survey *api.Survey) (err error) {
	reason := "its earlier run made none"
	switch {
	case t.options.NoCut:
		if reason = "--no-cut was given"; t.cut != nil {
			t.cut, err = nil, errors.Join(files.Remove(cutPath(t.dir)), files.SyncDir(claimPath(t.dir))) // before any file of a later moment is there
			t.cutter.end(ctx)
		}
	case t.cut != nil:
		return nil
	case len(t.earlier) == 0:
		if t.cut, err = t.cutter.cut(ctx, survey); err == nil {
			return saveJSON(cutPath(t.dir), t.cut)
		} else if t.cutter.end(ctx); !errors.Is(err, errBelowCuts) {
			return fmt.Errorf("cannot cut the cluster at one moment (--no-cut copies each group at its own): %w", err)
		}
		reason, err = err.Error(), nil
	}
	t.progress.warn("this backup is not one cut, since %s: it may hold a write without an earlier one to another group", reason)
	return err
}
