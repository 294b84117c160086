package groups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
)

const (
	askEvery = 100 * time.Millisecond
	// patience is how long the catalog has to decide, and a new group to elect a leader.
	patience = 30 * time.Second
	// stragglersWait is how long the last nodes have to follow. It outlasts a round of their gossip.
	stragglersWait = 7 * time.Second
)

var errInterrupted = errors.New("interrupted; the cluster is safe as it stands. Run the command again to finish")

// operator is one command's view of the cluster.
type operator struct {
	client *api.Client
	config *cluster.Config
	out    io.Writer
}

// firstSurvey refuses a cluster whose groups cannot change.
func (o *operator) firstSurvey(ctx context.Context) (survey *api.Survey, err error) {
	switch survey = o.client.Survey(ctx, o.config); {
	case len(survey.Statuses) == 0:
		return nil, errors.New("no node answers; see holdfast doctor")
	case survey.FirstAtLevel(level.Fourth) == "":
		return nil, core.ErrNoCatalog
	}
	return survey, survey.CheckLevel(level.Newest)
}

// await surveys the cluster until a test holds, or a time has passed.
func (o *operator) await(ctx context.Context, limit time.Duration, test func(*api.Survey) bool) (*api.Survey, error) {
	for began := time.Now(); ; time.Sleep(askEvery) {
		survey := o.client.Survey(ctx, o.config)
		if ctx.Err() != nil {
			return nil, errInterrupted
		}
		if test(survey) || time.Since(began) > limit {
			return survey, nil
		}
	}
}

// proposal returns once the catalog has granted it, and the nodes that answer have had the time to hear of that.
func (o *operator) proposeChange(ctx context.Context, p cluster.Proposal) error {
	if len(p.Groups) == 0 {
		return nil
	}
	var granted cluster.Description
	var inDoubt bool
	refusal := errors.New("no node answers; see holdfast doctor")
	_, err := o.await(ctx, patience, func(s *api.Survey) bool {
		if asked, found := bestInformed(s); found {
			granted, refusal = o.client.ProposeGroups(ctx, asked, p)
			inDoubt = inDoubt || api.LeavesInDoubt(refusal)
		}
		return refusal == nil || api.IsFinal(refusal)
	})
	if err = cmp.Or(err, refusal); err != nil && inDoubt && !api.IsFinal(refusal) {
		return cluster.ErrInDoubt // a later attempt that changed nothing does not take back an earlier one
	} else if err != nil {
		return err
	}
	config := *o.config
	config.GroupRecords, config.MovedSlots, o.config = granted.Register.Groups, granted.MovedSlots, &config
	_, err = o.await(ctx, stragglersWait, func(s *api.Survey) bool {
		return !slices.ContainsFunc(s.Answers(), func(status *api.Status) bool { return status.Revision < granted.Register.Revision })
	})
	return err
}

// bestInformed draws one of the nodes that have the newest register.
func bestInformed(s *api.Survey) (n cluster.Node, found bool) {
	answers := s.Answers()
	if len(answers) == 0 {
		return n, false
	}
	rand.Shuffle(len(answers), func(i, j int) { answers[i], answers[j] = answers[j], answers[i] })
	n, err := s.Cluster.Named(slices.MaxFunc(answers, func(a, b *api.Status) int { return cmp.Compare(a.Revision, b.Revision) }).Node)
	return n, err == nil
}

func about(kind cluster.ProposalKind, ids ...int) cluster.Proposal {
	p := cluster.Proposal{Kind: kind}
	for _, id := range ids {
		p.Groups = append(p.Groups, cluster.GroupRecord{ID: cluster.GroupID(id)})
	}
	return p
}

func (o *operator) say(format string, args ...any) { fmt.Fprintf(o.out, format+"\n", args...) }
