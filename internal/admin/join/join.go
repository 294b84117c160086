package join

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
)

const (
	// patience is how long a node that cannot start without a seed goes on asking.
	patience = 30 * time.Second
	retryGap = 500 * time.Millisecond
)

// Applicant is a node that is about to start.
type Applicant struct {
	// Wanted is what the operator has said of the node. Only the name is always given, and an address may lack its host or its port.
	Wanted cluster.Node
	// Spare, unless it is nil, says whether the node is one. By default a new node is.
	Spare *bool
	// NewZone says that the zone is meant, although its name is much like another's.
	NewZone bool
	// LastFile is the cluster file that the node last ran with, or nil if its disk does not say.
	LastFile *cluster.Config
	// Seeds are the HTTP addresses that the operator gave. The nodes that are known already serve as seeds too.
	Seeds []string
	// BehindNAT says that the node's addresses need not be the machine's own.
	BehindNAT bool
	// Check is called before the cluster is asked to change anything, so that a mistake leaves no trace.
	Check  func(cluster.Description, cluster.Node) error
	Client *api.Client
	Key    func() link.Key
	Logger *slog.Logger
}

// Enrol returns a description of the cluster that lists the node at its addresses. Known is what
// the node's disk and its cluster file say, and has no File if they say nothing.
func (a Applicant) Enrol(ctx context.Context, known cluster.Description) (cluster.Description, error) {
	if err := known.CheckPlace(a.Wanted.Name); err != nil {
		a.Logger.Warn("passing over this node's addresses in the cluster file", "reason", err)
	}
	listed, err := a.find(known)
	if err != nil && len(a.Seeds) == 0 {
		return known, err
	}
	if err == nil {
		if self, err := a.place(listed, known); err != nil {
			return known, err
		} else if self == listed {
			return a.confirm(ctx, known, self), nil
		}
	}
	for began, logged := time.Now(), ""; ; {
		described, err := a.join(ctx, known)
		switch {
		case err == nil:
			return described, nil
		case ctx.Err() != nil:
			return known, ctx.Err()
		case api.IsFinal(err) || time.Since(began) > patience:
			return known, fmt.Errorf("join the cluster: %w", err)
		case err.Error() != logged:
			logged = err.Error()
			a.Logger.Warn("cannot join the cluster yet; trying again", "for", patience, "error", err)
		}
		time.Sleep(retryGap)
	}
}

// find returns the node as a description lists it.
func (a Applicant) find(d cluster.Description) (cluster.Node, error) {
	if d.File == nil {
		return cluster.Node{}, errors.New("the data directory does not say what cluster the node is of; give --seed, or --cluster")
	}
	return d.Config().Named(a.Wanted.Name)
}

func (a Applicant) seeds(known cluster.Description) []string {
	if known.File == nil {
		return a.Seeds
	}
	return slices.Concat(a.Seeds, api.Seeds(known.Config().Nodes, a.Wanted.Name))
}

// refusal is a failure that asking again would not change.
func refusal(err error) error { return &api.Refusal{Code: http.StatusConflict, Reason: err.Error()} }

// ask returns what is known together with what the seeds know, and the seed that knows most.
func (a Applicant) ask(ctx context.Context, known cluster.Description, seeds []string) (cluster.Description, cluster.Node, error) {
	type answer struct {
		cluster.Description
		seed cluster.Node
	}
	answers, err := api.AskAny(ctx, seeds, func(ctx context.Context, seed cluster.Node) (answer, error) {
		d, err := a.Client.Join(ctx, seed, a.Key(), api.JoinRequest{})
		if err == nil && !known.Admits(d) {
			err = refusal(errors.New("it is of another cluster than this node's data directory or cluster file; check --seed and --data"))
		}
		return answer{d, seed}, err
	})
	if err != nil {
		return known, cluster.Node{}, err
	}
	var descriptions []cluster.Description
	for _, each := range answers {
		descriptions = append(descriptions, each.Description)
	}
	newest := api.Newest(descriptions)
	from := slices.IndexFunc(answers, func(each answer) bool { return each.File == newest.File })
	return known.Updated(newest), answers[from].seed, nil
}

// join makes one attempt.
func (a Applicant) join(ctx context.Context, known cluster.Description) (cluster.Description, error) {
	described, seed, err := a.ask(ctx, known, a.seeds(known))
	if err != nil {
		return known, err
	}
	listed, _ := a.find(described)
	self, err := a.place(listed, described)
	if err == nil {
		err = cmp.Or(a.checkFamily(self, described.Config().Nodes), a.Check(described, self))
	}
	if err != nil {
		return known, refusal(err)
	}
	if listed.ID != 0 {
		if _, err := a.Client.Status(ctx, listed); err == nil {
			return known, refusal(fmt.Errorf("a node named %s is running at %s; stop it first, or give this one another name", self.Name, listed.HTTP))
		}
	}
	if self == listed && described.Register.Cluster != 0 && !provisional(described, self) {
		return described, nil // it has lost its disk, and the catalog may need it before it can have a leader
	}
	if described, err = a.proposeChange(ctx, described, seed, cluster.Proposal{Kind: cluster.Join, Node: self}); err == nil {
		a.Logger.Info("joined the cluster", "cluster", described.Register.Cluster, "zone", self.Zone, "peer", self.Peer, "client", self.Client, "http", self.HTTP)
	}
	return described, err
}

func (a Applicant) proposeChange(ctx context.Context, known cluster.Description, seed cluster.Node, p cluster.Proposal) (cluster.Description, error) {
	record, _ := known.Register.Named(p.Node.Name)
	p.After = record.Joined
	granted, err := a.Client.Join(ctx, seed, a.Key(), api.JoinRequest{Cluster: known.Register.Cluster, Proposal: &p})
	if err != nil {
		return known, fmt.Errorf("the seed %s: %w", seed.HTTP, cmp.Or(ctx.Err(), err))
	}
	return known.Updated(granted), nil
}

// provisional reports whether a node has its ID only from its position in a cluster file that it was appended to.
func provisional(d cluster.Description, n cluster.Node) bool {
	return n.Added && int(n.ID) > len(d.Register.Records)
}
