package guard

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// view is what a replica knows of itself and of the other members. All the parts of a
// Group share one.
type view struct {
	// FullSize is how many voters the group should have.
	FullSize int
	// Sides are those of a dispute. Each commit waits for a member of every one.
	Sides [][]cluster.NodeID

	node *Node
	raft Raft
	self *Recovery

	members cluster.Members  // those that this replica's Raft counts
	newest  cluster.Members  // the newest heard of, which may be ahead
	others  []*member        // everyone else in either list
	pending []cluster.NodeID // see SetPendingVoters

	usesHolders bool            // the group is known to be at the third level
	holders     cluster.Holders // as of the end of the log

	stateVersion uint64 // rises whenever this replica has something new to tell the others
}

// member is another replica of the group.
type member struct {
	*Peer
	MemberState
	version   uint64        // of MemberState; zero until its present process has sent one
	firstTerm uint64        // in the first MemberState from that process
	claimed   Trust         // what it said of itself, of which Trust is the part that is believed
	namedAt   time.Duration // the Node.Mark of when the log last named a holder of its place

	asksEntries bool // it has chosen this replica as its feeder

	update  delivery   // of this replica's state to it
	refused uint64     // the last campaign that it refused a vote in
	polled  pollAnswer // its answer to this replica's latest poll as a follower

	confirmation confirmation

	supportAt time.Duration // on a leader: when its support last arrived
	disk      diskProgress  // on a leader
	proving   Proof         // on a leader: the proof being made for it
	proved    bool
	question  uint64 // on a leader: the version of its state that last asked for consent
}

// SetMembers sets the members that Raft counts, and the newest list heard of.
func (v *view) SetMembers(members, newest cluster.Members) {
	v.members, v.newest = members, newest
	var others []*member
	for _, id := range slices.Concat(newest.All(), members.All()) {
		if id == v.node.Self || slices.ContainsFunc(others, func(m *member) bool { return m.ID == id }) {
			continue
		}
		m := v.member(id)
		if m == nil {
			m = &member{Peer: v.node.ensurePeer(id), supportAt: never}
		}
		others = append(others, m)
	}
	v.others = others
}

// Others returns every other node that this replica deals with.
func (v *view) Others() []cluster.NodeID {
	ids := make([]cluster.NodeID, len(v.others))
	for i, m := range v.others {
		ids[i] = m.ID
	}
	return ids
}

func (v *view) member(id cluster.NodeID) *member {
	for _, m := range v.others {
		if m.ID == id {
			return m
		}
	}
	return nil
}

// StateOf is what a member's present process last said of itself. It is zero if that
// has said nothing, or if the node is no member.
func (v *view) StateOf(id cluster.NodeID) *MemberState {
	if m := v.member(id); m != nil {
		return &m.MemberState
	}
	return &MemberState{}
}

// Restarted forgets what an earlier process of a member said.
func (v *view) Restarted(id cluster.NodeID) {
	if m := v.member(id); m != nil {
		*m = member{Peer: m.Peer, supportAt: m.supportAt, namedAt: m.namedAt, confirmation: m.confirmation}
	}
}

// SlowestRoundTrip is taken over all members in contact, since the nearest may
// be the ones that refuse.
func (v *view) SlowestRoundTrip() time.Duration { return v.slowestAmong((*member).TwoWay) }

func (v *view) slowestAmong(counts func(*member) bool) (slowest time.Duration) {
	for _, m := range v.others {
		if counts(m) {
			slowest = max(slowest, m.roundTrip)
		}
	}
	return min(slowest, v.node.Timing.Patience)
}

// committedBeyond returns a member that knows of a committed entry which a log lacks.
//
// Such a log cannot win while every seal tells the truth, so refusing it delays no
// election. It is a second defence, for a disk that was rolled back along with its seal,
// or that an operator wrongly vouched for or initialised again.
func (v *view) committedBeyond(last Position) *member {
	for _, m := range v.others {
		if m.Committed.Compare(last) > 0 {
			return m
		}
	}
	return nil
}

// describe lists the voters that fail a test, each with a duration.
func (v *view) describe(test func(*member) bool, measure func(*member) time.Duration) string {
	var parts []string
	for _, m := range v.others {
		if v.members.IsVoter(m.ID) && !test(m) {
			parts = append(parts, fmt.Sprintf("%s (%s)", v.node.Name(m.ID), rounded(min(measure(m), v.node.Age()))))
		}
	}
	return strings.Join(parts, ", ")
}

func rounded(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
