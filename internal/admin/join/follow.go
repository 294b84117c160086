package join

import (
	"cmp"
	"context"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/rhythm"
)

const (
	// confirmLimit is the longest that a node which can start without a seed waits for one.
	confirmLimit = time.Second
	followEvery  = 2 * time.Second
	// mostFollowed bounds the seeds that a running node asks at a time, since a whole zone may be out of touch.
	mostFollowed = 8
)

// confirm asks the seeds, briefly, whether joins have changed the ID or the place that a node's cluster file
// gives it. If they have not, and the operator named no seed, the node learns its cluster from its links, where a stray has less say.
func (a Applicant) confirm(ctx context.Context, known cluster.Description, self cluster.Node) cluster.Description {
	if !provisional(known, self) && (len(a.Seeds) == 0 || known.Register.Cluster != 0) {
		return known
	}
	ctx, cancel := context.WithTimeout(ctx, confirmLimit)
	defer cancel()
	if len(a.Seeds) > 0 {
		described, _, _ := a.ask(ctx, known, a.Seeds) // Follow tries again
		return described
	}
	described, _, _ := a.ask(ctx, known, a.seeds(known))
	if listed, _ := a.find(described); listed != self {
		return described
	}
	return known
}

// Follow keeps a running node's list of nodes in step with the others', until ctx ends. It has the catalog record what only the node's cluster file says.
// While the node is out of touch it asks the seeds for news, which no link can bring if its peers have moved or it was replaced.
// It does the same for its silent peers, and renews its copy of the cluster file while a census may need that.
func (a Applicant) Follow(ctx context.Context, n *node.Node) {
	published := publishedOf(cmp.Or(a.LastFile, n.Description().File))
	for {
		known, topology := n.Description(), n.Topology()
		self, _ := a.find(known)
		proposal, due := published.next(known, self)
		if due || topology.Down[topology.Self] || topology.Incomplete {
			seeds := a.seeds(known)
			described, seed, err := a.ask(ctx, known, seeds[:min(len(seeds), len(a.Seeds)+mostFollowed)])
			if listed, _ := a.find(described); err == nil && due && described.Register.Cluster != 0 && listed.SamePlace(self) {
				if described, err = a.proposeInOrder(ctx, described, seed, proposal); err == nil {
					published.note(proposal)
				}
			}
			if listed, _ := a.find(described); known.Register.Cluster != 0 || len(a.Seeds) > 0 || listed != self {
				n.LearnRegister(described.Register)
			}
		}
		a.seekTestimony(ctx, n, known)
		a.offerRegister(ctx, known.Register, self, topology)
		a.renewCopy(ctx, n)
		select {
		case <-ctx.Done():
			return
		case <-rhythm.After(followEvery):
		}
	}
}

// proposeInOrder first publishes the unrecorded nodes that the file lists before the proposal's. The seed's
// file may lack them, and the later node would then take another's ID, so that both had to start again.
func (a Applicant) proposeInOrder(ctx context.Context, known cluster.Description, seed cluster.Node, p cluster.Proposal) (cluster.Description, error) {
	for _, earlier := range known.Config().Nodes {
		if earlier.ID < p.Node.ID && provisional(known, earlier) {
			// If that fails, the order changes, which costs only the restarts.
			known, _ = a.proposeChange(ctx, known, seed, cluster.Proposal{Kind: cluster.Publish, Node: earlier})
		}
	}
	return a.proposeChange(ctx, known, seed, p)
}

// published is what of its cluster file a process need not have recorded again. So two nodes
// whose files differ do not take turns, and one that starts with the old file that it last ran with undoes no edit.
type published struct {
	self     cluster.Node
	settings string
	retired  map[string]bool // by name
}

func publishedOf(file *cluster.Config) published {
	p := published{settings: file.Settings(), retired: map[string]bool{}}
	for _, n := range file.Nodes {
		p.retired[n.Name] = n.Retired
	}
	return p
}

func (p published) next(known cluster.Description, self cluster.Node) (_ cluster.Proposal, due bool) {
	record, recorded := known.Register.Named(self.Name)
	if self != p.self && (provisional(known, self) || recorded && record.Like(self) != record.Node) {
		return cluster.Proposal{Kind: cluster.Publish, Node: self}, true
	}
	var marked map[string]bool
	if !known.FileIsCopy {
		marked = publishedOf(known.File).retired
	}
	switch settings := known.File.Settings(); {
	case record.Retired && !record.Forgotten && !marked[self.Name]: // it runs, so it is not gone
		return retiring(self.Name, false), true
	case !recorded || known.FileIsCopy:
		return cluster.Proposal{}, false
	case settings != p.settings:
		return cluster.Proposal{Kind: cluster.Configure, Settings: settings}, true
	}
	for _, record := range known.Register.Records { // an entry that has left the file takes its mark along
		if marked[record.Name] != p.retired[record.Name] {
			return retiring(record.Name, marked[record.Name]), true
		}
	}
	return cluster.Proposal{}, false
}

func retiring(name string, retired bool) cluster.Proposal {
	return cluster.Proposal{Kind: cluster.Retire, Node: cluster.Node{Name: name, Retired: retired}}
}

func (p *published) note(granted cluster.Proposal) {
	switch granted.Kind {
	case cluster.Publish:
		p.self = granted.Node
	case cluster.Configure:
		p.settings = granted.Settings
	case cluster.Retire:
		p.retired[granted.Node.Name] = granted.Node.Retired
	}
}
