package heal

import (
	"maps"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/replica"
)

// State says what is being done about a silent voter, or why nothing is. It is fit for a metric's label.
type State string

// In these states a replacement goes forward, in this order, or is called off.
const (
	Claiming   State = "queued"
	Adding     State = "adding"
	Filling    State = "copying"
	Removing   State = "removing"
	Returned   State = "returned"
	SpareDied  State = "spare-died"
	SpareStuck State = "spare-stuck"
)

// In these it waits.
const (
	TooSoon      State = "too-soon"
	StillHeard   State = "still-heard"
	Unanswered   State = "unanswered"
	OnHold       State = "held"
	InOutage     State = "outage"
	InDispute    State = "dispute"
	NoSpare      State = "no-spare"
	SpareUnfit   State = "spare-unfit"
	OtherChange  State = "other-change"
	NotFinalized State = "not-finalized"
)

// Step is the decision on one case.
type Step struct {
	State State
	// Node is the spare, or the node whose answer is in the way.
	Node cluster.NodeID
}

// Change returns the change of members that the step calls for, if any.
func (s Step) Change(dead cluster.NodeID) (change replica.Change, needed bool) {
	switch s.State {
	case Adding:
		return replica.Change{Kind: replica.AddLearner, Node: s.Node, For: dead}, true
	case Filling: // the group refuses until the learner has caught up
		return replica.Change{Kind: replica.Promote, Node: s.Node}, true
	case Removing:
		return replica.Change{Kind: replica.Remove, Node: dead}, true
	case Returned, SpareDied, SpareStuck:
		return replica.Change{Kind: replica.Remove, Node: s.Node}, true
	}
	return change, false
}

var descriptions = map[State]string{
	Claiming:     "{node} will take the place of {dead}, a few groups at a time",
	Adding:       "{node} joins as a learner, to take the place of {dead}",
	Filling:      "{node} is catching up, to take the place of {dead}",
	Removing:     "{node} votes now, so {dead} is being removed",
	Returned:     "{dead} has returned, so {node} is being removed",
	SpareDied:    "{node} fell silent before it could take the place of {dead}, and is being removed",
	SpareStuck:   "{node} cannot take the place of {dead}, since its disk stays full or stalled or takes no snapshot, and is being removed",
	TooSoon:      "{dead} will be replaced if it stays silent for replace_after",
	StillHeard:   "{dead} is not replaced, because {node} has heard it lately; mend its links",
	Unanswered:   "{dead} is not replaced, because {node} does not answer; start it, or mend its links",
	OnHold:       "{dead} is not replaced, because it or its spare is on hold; `holdfast hold --release` ends one",
	InOutage:     "{dead} is not replaced, because over a fifth of its zone or of the cluster is silent too; if they are gone for good, use `holdfast replace`",
	InDispute:    "{dead} is not replaced while the group's data is in dispute; settle that with `holdfast keep`",
	NoSpare:      "{dead} cannot be replaced, because its zone has no free spare; start it again, or add a spare",
	SpareUnfit:   "{dead} is not replaced, because the spare {node} has just started, or its disk is full or stalled",
	OtherChange:  "{dead} is not replaced while another change of members is under way; if its command has stopped, run that again",
	NotFinalized: "{dead} is not replaced until `holdfast finalize` has ended the upgrade",
}

// Describe says the same in plain words, with what an operator can do.
func (s Step) Describe(dead cluster.NodeID, nodes cluster.Nodes) string {
	return strings.NewReplacer("{dead}", nodes.Name(dead), "{node}", nodes.Name(s.Node)).Replace(descriptions[s.State])
}

// States lists every State.
func States() []State { return slices.Sorted(maps.Keys(descriptions)) }
