package heal

import (
	"math"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

const (
	// AskEvery is how often a leader asks about a silent voter, and takes its next step.
	AskEvery = 300 * time.Millisecond
	// SuspectAfter is the silence at which it begins to ask, so that the spares start to watch.
	SuspectAfter = time.Second
	// freshFor is how long a question or an answer counts.
	freshFor = 3 * time.Second
)

// Question is what a leader asks about a silent voter of its group.
type Question struct {
	Group cluster.GroupID
	Dead  cluster.NodeID
	// Place is the one that Dead holds in the group. A spare that follows a dead spare takes over the rest of its work too.
	Place cluster.NodeID
	// Unrelated lists the silent voters that fell silent long before or after Dead, and so are not in one outage with it.
	Unrelated []cluster.NodeID
	// Claim asks a spare to join the group now.
	Claim bool
}

// Verdict answers a Question.
type Verdict uint8

// Any node may give the first three verdicts, and only a spare the others.
const (
	noAnswer Verdict = iota
	// Heard means that the node has heard the voter within replace_after.
	Heard
	// Held means that it knows of a hold on the voter, or is a spare and knows of one on itself.
	Held
	// Silent means that a voter has no objection.
	Silent
	// Taken means that the spare has other work, or has been drained.
	Taken
	// Unfit means that its disk is full or stalled, or that it does not yet know what it holds.
	Unfit
	// Outage means that many machines fell silent together.
	Outage
	// Watching means that it has not yet missed the voter for replace_after.
	Watching
	// Ready means that it will join the group when asked, and when the group's turn has come.
	Ready
	// Granted means that the leader may add it.
	Granted
)

// Append encodes a question, or with a verdict, the answer to it.
func (q Question) Append(b []byte, v Verdict) []byte {
	b = wire.Append(b, uint64(q.Group), uint64(q.Dead), uint64(q.Place))
	return wire.Append(wire.AppendNodes(b, q.Unrelated), wire.Flags(q.Claim), uint64(v))
}

// ReadQuestion reads what Append wrote. The verdict is zero unless it is an answer.
func ReadQuestion(r *wire.Reader) (Question, Verdict) {
	q := Question{Group: cluster.GroupID(r.UpTo(math.MaxUint16)), Dead: r.Node(), Place: r.Node(), Unrelated: r.Nodes()}
	r.Flags(&q.Claim)
	return q, Verdict(r.UpTo(uint64(Granted)))
}
