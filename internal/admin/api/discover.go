package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

const (
	// DefaultHTTPPort is that of a seed, or of a node that joins, whose address names none.
	DefaultHTTPPort = "7200"
	// firstAsked is how many nodes are asked at first for something that any of them knows.
	firstAsked = 5
	// hedgeAfter is how long they have before four times as many are asked, and how long the rest have once one has answered.
	hedgeAfter = 100 * time.Millisecond
)

// ErrOldProgram is the answer of a seed that knows nothing of seeds.
var ErrOldProgram = errors.New("it is no node's HTTP port, or its program is older than level 4; upgrade the cluster and run holdfast finalize, and until then use the cluster file")

// Discover gives these with the config that it was told of, since that is enough to ask each node what is wrong.
var (
	ErrOtherFile = errors.New("the nodes use another cluster file, with other groups, replicas, election_timeout, id_retention or first nodes. " +
		"Those never change, even when groups are added or removed; give the file that the nodes use, or give only --seed")
	ErrSilent = errors.New("no node answers")
)

// ParseSeeds returns the host:port of each seed, which may lack the port, or be written as a URL.
func ParseSeeds(seeds []string) (addresses []string, err error) {
	for _, seed := range seeds {
		bare := strings.TrimPrefix(strings.TrimPrefix(strings.TrimSpace(seed), "http://"), "https://")
		u, err := url.Parse("//" + bare)
		if err != nil || u.Hostname() == "" || u.Host != strings.TrimSuffix(bare, "/") {
			return nil, fmt.Errorf("the seed %q is not an address; give the host:port of any node's HTTP port", seed)
		}
		addresses = append(addresses, net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), DefaultHTTPPort)))
	}
	return addresses, nil
}

// Seeds returns, in random order, the HTTP addresses of the nodes that may be running, less the one with a name.
func Seeds(nodes cluster.Nodes, except string) (addresses []string) {
	for _, i := range rand.Perm(len(nodes)) {
		if n := nodes[i]; !n.Retired && n.Name != except {
			addresses = append(addresses, n.HTTP)
		}
	}
	return addresses
}

// AskAny asks a few seeds, and more for as long as none answers. It returns the answers that come at about the same
// time as the first. If there is none it returns a failure, and prefers a refusal to silence.
func AskAny[T any](ctx context.Context, seeds []string, ask func(ctx context.Context, seed cluster.Node) (T, error)) (answers []T, failure error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		answer T
		err    error
	}
	results, hedge := make(chan result, len(seeds)), time.NewTimer(0)
	defer hedge.Stop()
	failure = errors.New("no other node is known")
	for asked, ended := 0, 0; ended < len(seeds) && (len(answers) == 0 || ended < asked); {
		select {
		case <-hedge.C:
			if len(answers) > 0 {
				return answers, nil
			}
			for limit := min(len(seeds), max(firstAsked, 4*asked), ended+maxAsked); asked < limit; asked++ {
				go func(address string) {
					answer, err := ask(ctx, cluster.Node{Name: address, HTTP: address})
					results <- result{answer, blameSeed(address, err)}
				}(seeds[asked])
			}
			hedge.Reset(hedgeAfter)
		case r := <-results:
			if ended++; r.err == nil {
				answers = append(answers, r.answer)
			} else if ended == 1 || IsFinal(r.err) {
				failure = r.err
			}
		}
	}
	if len(answers) > 0 {
		return answers, nil
	}
	return nil, failure
}

func blameSeed(address string, err error) error {
	if err == nil {
		return nil
	}
	if strings.HasPrefix(err.Error(), "malformed HTTP") { // package http gives this error no type
		err = &Refusal{http.StatusBadRequest, "it does not speak HTTP; give a node's http address, and not its client address"}
	}
	return fmt.Errorf("the seed %s: %w", address, err)
}

// IsFinal reports whether a seed has refused in a way that asking again would not change.
func IsFinal(err error) bool {
	return errors.Is(err, ErrDenied) || errors.Is(err, ErrOldProgram) || errors.Is(err, ErrOtherFile) ||
		RefusedWith(err, http.StatusConflict) || RefusedWith(err, http.StatusBadRequest)
}

func (c *Client) describe(ctx context.Context, seed cluster.Node) (d cluster.Description, err error) {
	if err = c.report(ctx, seed, "/cluster", "", &d); RefusedWith(err, http.StatusNotFound) || err == nil && d.File == nil {
		err = ErrOldProgram
	}
	return d, err
}

// Newest returns the description with the latest register, among those of the cluster that most are of.
func Newest(answers []cluster.Description) cluster.Description {
	votes := map[cluster.ID]int{}
	for _, d := range answers {
		if d.Register.Cluster != 0 {
			votes[d.Register.Cluster]++
		}
	}
	return slices.MaxFunc(answers, func(a, b cluster.Description) int {
		return cmp.Or(votes[a.Register.Cluster]-votes[b.Register.Cluster], cmp.Compare(a.Register.Revision, b.Register.Revision))
	})
}

// Discover returns a running cluster's settings and all its nodes. It needs a cluster file, or seeds, or both.
// A file lacks the nodes that have joined, and one seed may have missed a join, so it also asks a few of the nodes that they name.
// Unless one of those confirms the file, nothing may be concluded from it: it decides which group has which slots.
func (c *Client) Discover(ctx context.Context, file *cluster.Config, seeds []string) (*cluster.Config, error) {
	known := cluster.Description{File: file}
	if len(seeds) > 0 {
		answers, err := AskAny(ctx, seeds, c.describe)
		if err != nil {
			return nil, err
		}
		if known = Newest(answers); file != nil {
			if file.Identity() != known.File.Identity() {
				return nil, errors.New("the seed and the cluster file are of different clusters; give only one of them")
			}
			known.File, known.FileIsCopy = file, false
		}
	}
	answers, err := c.confirm(ctx, known)
	if err != nil && (len(seeds) == 0 || known.Register.Cluster == 0 && errors.Is(err, ErrOtherFile)) {
		return known.Config(), err
	}
	known.Register = Newest(append(answers, known)).Register
	for _, d := range answers {
		known.MovedSlots = known.Config().Slots().With(d.MovedSlots).Moved()
	}
	return known.Config(), nil
}

// confirm returns what some of the nodes that a description lists know. One that has no cluster ID may have just been started
// with the same wrong file. So its word counts only if it holds data, which ties it to its file, and no node that is asked has an ID,
// as in a new cluster or one of the third level.
func (c *Client) confirm(ctx context.Context, known cluster.Description) ([]cluster.Description, error) {
	var contradicted atomic.Bool
	var seconded atomic.Int64
	answers, failure := AskAny(ctx, Seeds(known.Config().Nodes, ""), func(ctx context.Context, seed cluster.Node) (cluster.Description, error) {
		d, err := c.describe(ctx, seed)
		switch hasID := d.Register.Cluster != 0; {
		case err == nil && !known.Admits(d):
			contradicted.CompareAndSwap(false, hasID)
			return d, ErrOtherFile
		case err == nil && !hasID, errors.Is(err, ErrOldProgram):
			if !c.holdsData(ctx, seed) {
				return d, errors.New("it is empty, and so cannot confirm the cluster file")
			}
			if seconded.Add(1) < firstAsked {
				return d, errors.New("it has no cluster ID")
			}
			return cluster.Description{}, nil // which ends the search
		}
		return d, err
	})
	switch {
	case failure == nil && Newest(answers).Register.Cluster != 0, seconded.Load() > 0 && !contradicted.Load():
		return answers, nil
	case contradicted.Load(), errors.Is(failure, ErrOtherFile):
		return nil, ErrOtherFile
	}
	return nil, fmt.Errorf("%w (%w); check the cluster file and the network", ErrSilent, failure)
}

func (c *Client) holdsData(ctx context.Context, seed cluster.Node) bool {
	var status Status
	hasData := func(g core.GroupStatus) bool { return g.Applied > 0 || g.Ready }
	return c.report(ctx, seed, "/status", "", &status) == nil &&
		(slices.ContainsFunc(status.Groups, hasData) || status.Catalog != nil && hasData(*status.Catalog))
}
