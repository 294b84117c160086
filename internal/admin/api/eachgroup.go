package api

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// surveyTTL is how long one survey serves to start work on further groups.
	surveyTTL = 2 * time.Second
	// retryPause is how often the groups that have asked for it are tried again.
	retryPause = 500 * time.Millisecond
)

// ErrTryAgain is returned by GroupWork.Do to be called again, after a pause and with a new survey.
var ErrTryAgain = errors.New("try the group again")

// GroupWork is a job to be done on many groups at once.
type GroupWork struct {
	Groups []int
	// AtOnce bounds the groups in progress, and PerNode those of them that burden any one node. Both must be positive.
	AtOnce, PerNode int
	// Burdens names the nodes that do the work of a group.
	Burdens func(Group) []string
	// Do runs on a goroutine of its own, and is given the survey that Burdens saw.
	Do func(ctx context.Context, survey *Survey, group int) error
}

// EachGroup starts the groups in order, but passes over those whose nodes are busy. The first
// error ends all the work. No call of Do is still running when it returns.
func (c *Client) EachGroup(ctx context.Context, survey *Survey, work GroupWork) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	d := dispatcher{GroupWork: work, ready: slices.Clone(work.Groups), load: map[string]int{}, ended: make(chan groupRun)}
	surveyed := time.Now()
	var paused []int
	var pauseEnds <-chan time.Time
	for ctx.Err() == nil && d.running+len(d.ready)+len(paused) > 0 {
		if len(d.ready) > 0 && time.Since(surveyed) > surveyTTL {
			survey = c.Survey(ctx, survey.Cluster)
			surveyed = time.Now()
		}
		d.ready = slices.DeleteFunc(d.ready, func(group int) bool { return d.tryStart(ctx, survey, group) })
		select {
		case run := <-d.ended:
			if d.count(run, -1); errors.Is(run.err, ErrTryAgain) {
				if paused = append(paused, run.group); len(paused) == 1 {
					pauseEnds = time.After(retryPause)
				}
			} else if run.err != nil {
				cancel(run.err)
			}
		case <-pauseEnds:
			d.ready, paused, surveyed = append(paused, d.ready...), nil, time.Time{}
		case <-ctx.Done():
		}
	}
	for range d.running {
		<-d.ended
	}
	return context.Cause(ctx)
}

type dispatcher struct {
	GroupWork
	ready   []int
	running int
	load    map[string]int // running groups, by node
	ended   chan groupRun
}

// groupRun is one call of Do.
type groupRun struct {
	group int
	nodes []string
	err   error
}

func (d *dispatcher) tryStart(ctx context.Context, survey *Survey, group int) bool {
	if d.running >= d.AtOnce {
		return false
	}
	run := groupRun{group: group, nodes: d.Burdens(survey.Group(group))}
	if slices.ContainsFunc(run.nodes, func(name string) bool { return d.load[name] >= d.PerNode }) {
		return false
	}
	d.count(run, 1)
	go func() {
		run.err = d.Do(ctx, survey, group)
		d.ended <- run
	}()
	return true
}

func (d *dispatcher) count(run groupRun, change int) {
	d.running += change
	for _, name := range run.nodes {
		d.load[name] += change
	}
}
