package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/files"
	"github.com/tarrow/holdfast/internal/admin/history"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
)

const (
	// roundEvery is how often the leaders are asked for their logs, and a segment is saved.
	roundEvery = time.Second
	// roundBytes bounds the entries of one round, which matters only to a follower that is catching up.
	roundBytes = 256 << 20
	// lateAnswer is when the search for a silent leader's heir begins. One has been elected by then, and the search ends as the wait does.
	lateAnswer = 450 * time.Millisecond
	// reportEvery is how often the follower says how it is doing, or repeats a warning.
	reportEvery = time.Minute
)

// Follow keeps a history in o.Dir, until ctx ends. It goes on with one that is there, and prunes what is older than the retention.
// It outlasts any failure of the cluster or of the storage, and returns only for one that an operator must mend.
func Follow(ctx context.Context, client *api.Client, config *cluster.Config, o Options, retention time.Duration) error {
	dir := history.Dir(o.Dir)
	last, err := lastHeader(dir)
	if err != nil {
		return err
	} else if last.Sequence != 0 && (last.FoundedGroups != config.Groups || last.IDRetention != config.IDRetention) {
		return history.ErrOtherCluster
	}
	f := &follower{
		client: client, dir: dir, retention: retention, recorder: history.NewRecorder(last, config),
		progress: &progress{out: o.Progress, warnings: o.Warnings}, started: time.Now(), warned: map[string]time.Time{},
		surveys: make(chan *api.Survey, 1), surveyWanted: make(chan struct{}, 1),
	}
	f.copier = newCopier(f, o)
	f.recorder.Recall(dir)
	if f.restorable, f.reaches = f.started, f.recorder.Reaches; f.reaches != 0 {
		f.restorable = time.UnixMilli(min(f.reaches, f.started.UnixMilli()))
		f.progress.say("going on with the history in %s, which reaches %s", dir, history.FormatTime(f.reaches))
	}
	if err := f.adopt(client.Survey(ctx, config)); err != nil {
		return err
	}
	running, stop := context.WithCancel(ctx)
	defer f.helpers.Wait()
	defer stop()
	f.known.Store(config)
	f.helpers.Go(func() { f.keepSurveying(running) })
	f.helpers.Go(func() { f.keepDiscovering(running) })
	for err == nil {
		err = f.round(running)
	}
	if ctx.Err() == nil {
		return err
	}
	f.report()
	return nil
}

// lastHeader also makes sure that the directory is a history's, or is empty. Other files beside a history do no harm.
func lastHeader(dir history.Dir) (history.Header, error) {
	names, err := occupants(string(dir))
	if err != nil {
		return history.Header{}, err
	}
	strays := slices.DeleteFunc(names, func(name string) bool { return name == "log" || name == "copies" })
	last, err := dir.Last()
	if err != nil {
		return last, fmt.Errorf("cannot go on with the history: %w; if that lasts, begin another in an empty directory", err)
	} else if last.Sequence == 0 && len(strays) > 0 {
		return last, fmt.Errorf("%s holds %s, and is not a history; give each history a directory of its own", dir, strays[0])
	}
	return last, dir.Prepare()
}

// follower is one run of a continuous backup. Its helpers only survey, copy and prune, and share nothing with it but channels and known.
type follower struct {
	client    *api.Client
	dir       history.Dir
	retention time.Duration
	known     atomic.Pointer[cluster.Config]
	recorder  *history.Recorder
	progress  *progress
	copier    *copier
	helpers   sync.WaitGroup
	started   time.Time

	survey       *api.Survey
	leaders      map[int]cluster.Node // lacks those that have failed since the survey
	surveys      chan *api.Survey
	surveyWanted chan struct{}

	// restorable is about the last time that the saved history can be rewound to, by this machine's clock, and reaches is that by the cluster's.
	restorable time.Time
	reaches    int64
	hasGrown   bool // since the follower started
	reportedAt time.Time
	spreadAt   time.Time
	warned     map[string]time.Time
}

// keepSurveying looks for the leaders whenever one is late or missed.
func (f *follower) keepSurveying(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.surveyWanted:
			offer(f.surveys, f.client.Survey(ctx, f.known.Load()))
		}
	}
}

// keepDiscovering looks for new nodes and groups. A silent node can hold that up, so no survey waits for it.
func (f *follower) keepDiscovering(ctx context.Context) {
	for l := (&layout{client: f.client, config: f.known.Load()}); sleep(ctx, roundEvery) == nil; {
		config := l.current(ctx)
		if !slices.Equal(config.GroupsThatAre(cluster.GroupOpen), f.known.Swap(config).GroupsThatAre(cluster.GroupOpen)) {
			offer(f.surveyWanted, struct{}{})
		}
	}
}

// offer replaces what a channel of one place holds.
func offer[T any](to chan T, value T) {
	select {
	case <-to:
	default:
	}
	select {
	case to <- value:
	default:
	}
}

func (f *follower) adopt(survey *api.Survey) error {
	if err := survey.CheckLevel(level.Newest); err != nil {
		return err
	}
	if survey.Catalog != nil && survey.Catalog.Led {
		id := cluster.ID(survey.Catalog.Birth)
		if !f.recorder.Cluster.Admits(id) {
			return history.ErrOtherCluster
		}
		f.recorder.Cluster = cmp.Or(f.recorder.Cluster, id)
	}
	f.survey, f.leaders = survey, map[int]cluster.Node{}
	for _, g := range survey.Groups {
		if leader, err := survey.Cluster.Named(g.Leader); err == nil && g.Led {
			f.leaders[g.ID] = leader
		}
	}
	for group := range f.recorder.Tracks {
		if survey.Cluster.Group(group).State == cluster.GroupRemoved {
			f.recorder.Forget(group)
		}
	}
	return nil
}

// round saves one segment, and waits for the time of the next.
func (f *follower) round(ctx context.Context) error {
	select {
	case survey := <-f.surveys:
		if err := f.adopt(survey); err != nil {
			return err
		}
	default:
	}
	began := time.Now()
	answers, err := f.askLeaders(ctx)
	if err == nil && len(answers) > 0 {
		if err = f.record(ctx, began, answers); err == nil {
			f.spreadHolds(ctx)
			err = f.copier.tend(ctx)
		}
	}
	if time.Since(f.reportedAt) > reportEvery && f.hasGrown {
		f.report()
	}
	if err != nil || slices.ContainsFunc(answers, history.Answer.IsBehind) {
		return cmp.Or(err, ctx.Err())
	}
	return sleep(ctx, time.Until(began.Add(roundEvery)))
}

func (f *follower) record(ctx context.Context, began time.Time, answers []history.Answer) error {
	segment, broken, err := f.recorder.Record(began.Sub(f.started), answers)
	if err != nil {
		return err
	}
	for _, group := range broken {
		f.progress.warn("the log of group %d does not go on from where the history has it, so the history has a hole until that group has been copied again", group)
	}
	for path := f.dir.SegmentPath(f.recorder.Sequence); ; {
		if err = files.Create(path, segment); err == nil {
			break
		} else if errors.Is(err, fs.ErrExist) {
			return errRivalFollower(path)
		}
		f.warnOnce("save", "the history stands still, since it cannot be saved: %v", err)
		if err := sleep(ctx, roundEvery/4); err != nil {
			return err
		}
	}
	if hole := f.recorder.Hole; hole != nil {
		f.progress.warn("the history has a hole from %s to %s, and cannot be rewound to those times", history.FormatTime(hole.From), history.FormatTime(hole.To))
	}
	if f.recorder.Reaches != f.reaches {
		f.restorable, f.reaches, f.hasGrown = f.started.Add(f.recorder.ReachesAsked), f.recorder.Reaches, true
	}
	return nil
}

func errRivalFollower(segment string) error {
	return fmt.Errorf("another command has written %s; only one may follow into a directory", segment)
}

func (f *follower) report() {
	if f.reportedAt = time.Now(); f.hasGrown {
		f.progress.say("the history reaches %s, which is %s ago", history.FormatTime(f.reaches), time.Since(f.restorable).Round(100*time.Millisecond))
	}
}

// warnOnce says nothing if it has lately warned of the same topic.
func (f *follower) warnOnce(topic, format string, args ...any) {
	if time.Since(f.warned[topic]) > reportEvery {
		f.warned[topic] = time.Now()
		f.progress.warn(format, args...)
	}
}

// askLeaders returns the answers that it can get. The other groups wait for the next survey.
func (f *follower) askLeaders(ctx context.Context) (answers []history.Answer, fatal error) {
	wanted, nodes := map[string]map[int]replica.Position{}, map[string]cluster.Node{}
	for _, group := range f.survey.Cluster.GroupsThatAre(cluster.GroupOpen) {
		leader, known := f.leaders[group]
		if !known {
			f.miss(group, whyNoLeader(f.survey))
			continue
		} else if wanted[leader.Name] == nil {
			wanted[leader.Name], nodes[leader.Name] = map[int]replica.Position{}, leader
		}
		wanted[leader.Name][group] = f.recorder.LastOf(group)
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for name, after := range wanted {
		asking.Go(func() {
			got, err := f.ask(ctx, nodes[name], history.Request{After: after, Bytes: int64(roundBytes / len(wanted)), Age: time.Since(f.restorable)})
			mu.Lock()
			defer mu.Unlock()
			if errors.Is(err, api.ErrDenied) {
				fatal = err
			}
			for group := range after {
				i := slices.IndexFunc(got, func(a history.Answer) bool { return a.Group == group })
				if i < 0 {
					f.miss(group, fmt.Errorf("%s: %w", name, cmp.Or(err, io.ErrUnexpectedEOF)))
				} else if got[i].Refusal != "" {
					f.miss(group, fmt.Errorf("%s: %s", name, got[i].Refusal))
				} else {
					got[i].Wall = time.Now().Add(got[i].Arrived - time.Since(f.started)).UnixMilli()
					answers = append(answers, got[i])
				}
			}
		})
	}
	asking.Wait()
	return answers, cmp.Or(fatal, ctx.Err())
}

// whyNoLeader quotes a node that could not be asked, since the fault may be at this end, as with a certificate that is not trusted.
func whyNoLeader(survey *api.Survey) error {
	for name, reason := range survey.Unreachable {
		return fmt.Errorf("%w; %s: %s", errNoLeader, name, reason)
	}
	return errNoLeader
}

// miss is quiet about a failover.
func (f *follower) miss(group int, why error) {
	delete(f.leaders, group)
	offer(f.surveyWanted, struct{}{})
	if age := time.Since(f.restorable); age > 5*roundEvery {
		f.warnOnce("log", "the history is %s old, and cannot get the log of group %d: %v", age.Round(time.Second), group, why)
	}
}

func (f *follower) ask(ctx context.Context, leader cluster.Node, request history.Request) ([]history.Answer, error) {
	const patience = 2 * history.MarkLimit
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(patience, func() { cancel(fmt.Errorf("it sent nothing for %s", patience)) })
	defer watchdog.Stop()
	late := time.AfterFunc(lateAnswer, func() { offer(f.surveyWanted, struct{}{}) })
	stream, err := f.client.ReadLogs(ctx, leader, request)
	late.Stop()
	if api.RefusedWith(err, http.StatusNotFound) || api.RefusedWith(err, http.StatusMethodNotAllowed) {
		return nil, errors.New("its release cannot be followed; upgrade it")
	} else if err != nil {
		return nil, err
	}
	defer stream.Close()
	arriving := observed{stream, func(int) error { watchdog.Reset(patience); return nil }}
	return history.ReadAnswers(arriving, func() time.Duration { return time.Since(f.started) })
}

// spreadHolds now and then tells the replicas that do not lead how far their logs are saved. One that is elected while
// the follower is away then goes on holding its log. They refuse to answer, and nothing waits for that.
func (f *follower) spreadHolds(ctx context.Context) {
	if time.Since(f.spreadAt) < reportEvery/4 {
		return
	}
	f.spreadAt = time.Now()
	saved := map[string]map[int]replica.Position{}
	for _, g := range f.survey.Groups {
		for _, name := range g.Voters {
			if saved[name] == nil {
				saved[name] = map[int]replica.Position{}
			}
			if name != g.Leader {
				saved[name][g.ID] = f.recorder.LastOf(g.ID)
			}
		}
	}
	for name, after := range saved {
		if node, err := f.survey.Cluster.Named(name); err == nil && len(after) > 0 {
			request := history.Request{After: after, Age: time.Since(f.restorable)}
			f.helpers.Go(func() { _, _ = f.ask(ctx, node, request) })
		}
	}
}
