package compare

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/digest"
)

const (
	// entryPatience is how long a replica may take to reach the entry of the comparison.
	entryPatience = 10 * time.Second
	// silencePatience is how long a node may fail to answer while it digests.
	silencePatience = 5 * time.Second
	firstPoll       = 10 * time.Millisecond
	slowestPoll     = time.Second
	// remindEvery is how often a node that is done is told to hold its data for the slower ones.
	remindEvery = 15 * time.Second
)

// replica is one node's copy of the group that is being compared.
type replica struct {
	client *api.Client
	node   cluster.Node
	group  int

	index  uint64
	digest digest.Digest
	// failure says why there is no digest.
	failure error
}

func (r *replica) ask(ctx context.Context, action api.CopyAction, keys digest.Range) (api.CopyReply, error) {
	return r.client.AskAboutCopy(ctx, r.node, api.CopyRequest{Group: r.group, Action: action, Index: r.index, Keys: keys})
}

// Group compares the replicas of one group, and lists at most so many differences. It fails only
// if it is interrupted or denied: any other trouble is part of the report.
func Group(ctx context.Context, client *api.Client, survey *api.Survey, id, maxDifferences int) (*Report, error) {
	report := &Report{Group: id}
	replicas := replicasOf(client, survey, id)
	index, err := propose(ctx, survey.Group(id), replicas)
	if errors.Is(err, api.ErrDenied) {
		return nil, err
	} else if err != nil {
		report.WithoutEntry = err.Error()
	}
	digestAll(ctx, replicas, index)
	defer forEach(replicas, func(r *replica) {
		_, _ = r.ask(ctx, api.ReleaseCopy, digest.Range{}) // the node soon does so by itself
	})
	for _, r := range replicas {
		if errors.Is(r.failure, api.ErrDenied) {
			return nil, r.failure
		}
	}
	speakers := report.sortIntoSides(replicas)
	for _, status := range survey.Group(id).Replicas {
		report.Disputed = report.Disputed || status.Dispute != nil
	}
	if len(speakers) > 1 {
		report.findDifferences(ctx, speakers, maxDifferences)
	}
	return report, ctx.Err()
}

// replicasOf lists a group's members, in the order of the cluster file.
func replicasOf(client *api.Client, survey *api.Survey, id int) (replicas []*replica) {
	g := survey.Group(id)
	for _, n := range survey.Cluster.Nodes {
		if !g.Has(n.Name) {
			continue
		}
		r := &replica{client: client, node: n, group: id}
		switch status, holds := g.Replicas[n.Name]; {
		case survey.Statuses[n.Name] == nil:
			r.failure = fmt.Errorf("it does not answer: %s", survey.Unreachable[n.Name])
		case !holds || status.DataLost || status.Applied == 0:
			r.failure = errors.New("it has no data of the group yet")
		}
		replicas = append(replicas, r)
	}
	return replicas
}

func propose(ctx context.Context, g api.Group, replicas []*replica) (index uint64, err error) {
	place := slices.IndexFunc(replicas, func(r *replica) bool { return r.node.Name == g.Leader })
	if !g.Led || place < 0 {
		return 0, errors.New("no leader answers")
	}
	reply, err := replicas[place].ask(ctx, api.ProposeComparison, digest.Range{})
	return reply.Index, err
}

// forEach runs at once for all the replicas that still take part.
func forEach(replicas []*replica, do func(*replica)) {
	var running sync.WaitGroup
	for _, r := range replicas {
		if r.failure == nil {
			running.Go(func() { do(r) })
		}
	}
	running.Wait()
}

// digestAll returns when every replica has its digest or its failure.
func digestAll(ctx context.Context, replicas []*replica, index uint64) {
	ctx, cancel := context.WithCancel(ctx)
	var reminders sync.WaitGroup
	defer reminders.Wait()
	defer cancel()
	forEach(replicas, func(r *replica) {
		if r.failure = r.awaitDigest(ctx, index); r.failure == nil {
			reminders.Go(func() {
				for sleep(ctx, remindEvery) {
					_, _ = r.ask(ctx, api.ShowCopy, digest.Range{}) // a failure shows if the data is read
				}
			})
		}
	})
}

// awaitDigest waits for the digest at an entry. If there is no entry, or the replica does not
// reach it, the digest of its data as it stands must do.
func (r *replica) awaitDigest(ctx context.Context, index uint64) error {
	began, answered := time.Now(), time.Now()
	for pause := firstPoll; ctx.Err() == nil; pause = min(pause*5/4, slowestPoll) {
		if index == 0 {
			reply, err := r.ask(ctx, api.DigestAsItStands, digest.Range{})
			if err != nil {
				return err
			}
			index, began = reply.Index, time.Now()
		}
		reply, err := r.ask(ctx, api.ShowCopy, digest.Range{})
		if err == nil {
			answered = time.Now()
		}
		switch {
		case err != nil && (errors.Is(err, api.ErrDenied) || time.Since(answered) > silencePatience):
			return err
		case err != nil:
		case reply.Index < index && time.Since(began) > entryPatience:
			index = 0
		case reply.Index < index:
		case reply.Failure != "":
			return errors.New(reply.Failure)
		case reply.Digest != nil:
			r.index, r.digest = reply.Index, *reply.Digest
			return nil
		}
		sleep(ctx, pause)
	}
	return ctx.Err()
}

func sleep(ctx context.Context, d time.Duration) (finished bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// sortIntoSides fills in the sides and the verdict, and returns one replica of each side.
func (report *Report) sortIntoSides(replicas []*replica) (speakers []*replica) {
	var sides [][]*replica
	for _, r := range replicas {
		if r.failure != nil {
			report.Absent = append(report.Absent, Absence{r.node.Name, r.failure.Error()})
			continue
		}
		place := slices.IndexFunc(sides, func(side []*replica) bool { return side[0].index == r.index && side[0].digest.Sum == r.digest.Sum })
		if place < 0 {
			place, sides = len(sides), append(sides, nil)
		}
		sides[place] = append(sides[place], r)
	}
	slices.SortStableFunc(sides, func(a, b []*replica) int { return cmp.Compare(len(b), len(a)) })
	for _, members := range sides {
		first := members[0]
		side := Side{Index: first.index, Sum: fmt.Sprintf("%016x", first.digest.Sum), Records: first.digest.Records, Bytes: first.digest.Bytes}
		for _, r := range members {
			side.Nodes = append(side.Nodes, r.node.Name)
		}
		report.Sides, speakers = append(report.Sides, side), append(speakers, first)
	}
	report.Verdict = report.judge()
	return speakers
}
