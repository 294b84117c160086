package dashboard

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/doctor"
	"github.com/tarrow/holdfast/internal/admin/overview"
	"github.com/tarrow/holdfast/internal/cluster"
)

const (
	// freshFor is a little under the page's own period, so one viewer always
	// gets news and many share it.
	freshFor = 900 * time.Millisecond
	// unwatchedAfter is the gap between surveys that means nobody was looking.
	unwatchedAfter = 10 * time.Second

	maxPoints    = 150
	maxElections = 2000
	electionAge  = time.Hour
)

// view is all that the page shows.
type view struct {
	Time time.Time `json:"time"`
	*overview.Overview
	Findings  []doctor.Finding `json:"findings"`
	Links     []direction      `json:"links"`
	Lines     []doctor.Line    `json:"lines"`
	Elections []api.Event      `json:"elections"`
	Traffic   []point          `json:"traffic"`
}

type direction struct {
	api.Direction
	Faulty bool `json:"faulty"`
}

func directions(survey *api.Survey) []direction {
	var all []direction
	for _, d := range doctor.Directions(survey) {
		all = append(all, direction{d, doctor.Faulty(survey.Cluster, d)})
	}
	return all
}

// watcher gathers views, and remembers what the next one builds on.
type watcher struct {
	client  *api.Client
	cluster func() *cluster.Config

	turn     *semaphore.Weighted // a lock that a viewer who has gone stops waiting for
	survey   *api.Survey
	view     view
	encoded  []byte
	finished time.Time
	// records holds each node's record as of when its history was last fetched.
	records map[string]record
}

// record changes whenever a node wins a lead or gives one up, so that history
// is fetched only from nodes with news.
type record struct{ elections, termsLed uint64 }

func recordOf(status *api.Status) record {
	r := record{elections: status.Counters.Elections}
	for _, g := range status.Groups {
		if g.Role == "leader" {
			r.termsLed += g.Term
		}
	}
	return r
}

// current returns a recent view, as JSON.
func (w *watcher) current(ctx context.Context) (encoded []byte, err error) {
	asked := time.Now()
	if err := w.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer w.turn.Release(1)
	// A silent node makes a survey outlast freshFor. Those who waited share it.
	if time.Since(w.view.Time) < freshFor || w.finished.After(asked) {
		return w.encoded, nil
	}
	// Other viewers share this survey, so it must outlive this one's request.
	ctx = context.WithoutCancel(ctx)
	// Nodes that answer at all do so at once, so the start is the survey's time.
	now := time.Now()
	survey := w.client.Survey(ctx, w.cluster())
	traffic, lines := w.view.Traffic, []doctor.Line(nil)
	if elapsed := now.Sub(w.view.Time); elapsed < unwatchedAfter {
		traffic = last(append(traffic, trafficBetween(w.survey, survey, now, elapsed)), maxPoints)
		lines = doctor.Lines(w.survey, survey, elapsed)
	} else {
		traffic = nil
	}
	w.survey, w.view = survey, view{
		Time: now, Overview: overview.New(survey), Findings: doctor.Diagnose(survey),
		Links: directions(survey), Lines: lines, Elections: w.elections(ctx, survey), Traffic: traffic,
	}
	w.encoded, err = json.Marshal(w.view)
	w.finished = time.Now()
	return w.encoded, err
}

// elections adds the leads newly won or given up to those already known.
func (w *watcher) elections(ctx context.Context, survey *api.Survey) []api.Event {
	var changed []cluster.Node
	for _, n := range survey.Cluster.Nodes {
		if status := survey.Statuses[n.Name]; status != nil {
			if old, known := w.records[n.Name]; !known || old != recordOf(status) {
				changed, w.records[n.Name] = append(changed, n), recordOf(status)
			}
		}
	}
	events, unreachable := w.client.History(ctx, changed, electionAge)
	for name := range unreachable {
		delete(w.records, name)
	}
	type election struct {
		group int
		term  uint64
		kind  string
	}
	seen := map[election]bool{}
	events = slices.DeleteFunc(slices.Concat(w.view.Elections, events), func(e api.Event) bool {
		key := election{e.Group, e.Term, e.Kind}
		if e.Kind != "elected" && e.Kind != "resigned" || seen[key] || time.Since(e.Time) > electionAge {
			return true
		}
		seen[key] = true
		return false
	})
	slices.SortStableFunc(events, func(a, b api.Event) int { return a.Time.Compare(b.Time) })
	return last(events, maxElections)
}

func last[T any](items []T, most int) []T { return items[max(0, len(items)-most):] }
