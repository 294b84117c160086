package link

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// roster takes the names of the nodes as one string of letters.
func roster(names string, inUse int) Identity {
	return Identity{Roster: strings.Split(names, ""), InUse: inUse}
}

// registered is roster for a cluster whose catalog has recorded some of the names.
func registered(names string, inUse, count int) Identity {
	id := roster(names, inUse)
	id.Cluster, id.Recorded = 7, count
	return id
}

func (t *testNode) claim(id Identity) {
	t.mesh.SetIdentity(id)
	t.wakeIn(turn)
}

func (t *testNode) hears(peer cluster.NodeID) bool {
	last, heard := t.lastBeat[peer]
	return heard && t.net.now-last < 2*testBeat
}

func (t *testNode) cause(peer cluster.NodeID) Cause {
	refusals := t.mesh.Refusals(t.clock())
	if i := slices.IndexFunc(refusals, func(r Refusal) bool { return r.Peer == peer }); i >= 0 {
		return refusals[i].Cause
	}
	return ""
}

// expectLink checks both ends of the link between nodes 1 and 2.
func expectLink(t *testing.T, n *network, refused Cause) {
	t.Helper()
	for self, peer := range map[cluster.NodeID]cluster.NodeID{1: 2, 2: 1} {
		if node := n.nodes[self]; node.cause(peer) != refused || node.hears(peer) != (refused == "") {
			t.Errorf("node %d hears its peer: %v, and refuses it for %q; want %q", self, node.hears(peer), node.cause(peer), refused)
		}
	}
}

var identityCases = map[string]struct {
	one, other Identity
	refused    Cause
}{
	"one founding":                       {Identity{Founding: 7}, Identity{Founding: 7}, ""},
	"an empty node":                      {Identity{Founding: 7}, Identity{}, ""},
	"two foundings":                      {Identity{Founding: 7}, Identity{Founding: 8}, OtherFounding},
	"a longer file":                      {roster("abc", 3), roster("abcde", 5), ""},
	"a file that lacks a member":         {roster("abc", 4), roster("abcd", 4), ""},
	"two names for an ID that is unused": {roster("abcd", 3), roster("abcx", 3), ""},
	"two names for an ID that one uses":  {roster("abcd", 3), roster("abcx", 4), OtherRoster},
	"a conflict in the shorter file":     {roster("abcd", 3), roster("abcxy", 5), OtherRoster},
	"a conflict in the longer file":      {roster("abcd", 4), roster("abcxy", 3), OtherRoster},
	"one cluster":                        {Identity{Cluster: 7}, Identity{Cluster: 7}, ""},
	"a node with no cluster ID":          {Identity{Cluster: 7}, Identity{}, ""},
	"two clusters":                       {Identity{Cluster: 7}, Identity{Cluster: 9}, OtherBirth},
	"a join that one has missed":         {registered("abcd", 3, 0), registered("abcxd", 4, 4), ""},
	"a conflict in the register":         {registered("abcd", 4, 4), registered("abcxy", 5, 5), OtherRoster},
}

func TestNodesMeetOnlyIfTheirIdentitiesAgree(t *testing.T) {
	for name, c := range identityCases {
		for _, way := range []string{"direct", "relayed"} {
			t.Run(name+", "+way, func(t *testing.T) {
				n := newNetwork(1, 3, true)
				if way == "relayed" {
					n.harm(cut, func(from, to cluster.NodeID) bool { return from != 3 && to != 3 })
				}
				n.nodes[1].claim(c.one)
				n.nodes[2].claim(c.other)
				n.run(2 * time.Second)
				expectLink(t, n, c.refused)
				if met := slices.Contains(n.nodes[1].met, 2) || slices.Contains(n.nodes[2].met, 1); met != (c.refused == "") {
					t.Errorf("met is %v", met)
				}
			})
		}
	}
}

func TestAChangeOfIdentityIsCheckedAgainstSessionsThatAreUp(t *testing.T) {
	for name, c := range identityCases {
		t.Run(name, func(t *testing.T) {
			n := settled(1, 2)
			n.nodes[1].claim(c.one)
			n.run(time.Second)
			n.nodes[2].claim(c.other)
			n.run(2 * time.Second)
			expectLink(t, n, c.refused)

			n.nodes[2].claim(c.one)
			n.run(2 * time.Second)
			expectLink(t, n, "")
		})
	}
}

func TestALongerRosterInterruptsNoLink(t *testing.T) {
	n := newNetwork(1, 2, true)
	n.harm(harm{delay: 100 * ms}, everyLink)
	n.run(2 * time.Second)
	for _, node := range n.nodes[1:] {
		node.claim(roster("abc", 3))
		n.run(time.Second)
	}
	for _, node := range n.nodes[1:] {
		if node.beatGap > testBeat*3/2 || len(node.met) != 1 {
			t.Errorf("node %d waited %v for a heartbeat, and met %v", node.id, node.beatGap, node.met)
		}
	}
}

func TestAJoinRenewsNoSession(t *testing.T) {
	n := settled(1, 2)
	n.nodes[1].claim(registered("abc", 3, 0))
	n.run(time.Second)
	keys := &n.nodes[1].mesh.peers[2].keys
	before := keys.current()
	n.nodes[1].claim(registered("abcd", 3, 4))
	n.nodes[1].claim(registered("abcd", 4, 4))
	if n.run(time.Second); keys.current() != before {
		t.Error("the session was replaced")
	}
}

// No hello arrives here, so only the ending of the session can stop the message.
func TestANodeThatLearnsItsClusterAtOnceStopsHearingAnother(t *testing.T) {
	n := newNetwork(1, 2, true)
	n.nodes[2].claim(Identity{Cluster: 9})
	n.run(time.Second)
	n.nodes[1].deliver = func(cluster.NodeID, Class, []byte) { t.Error("the message was delivered") }
	n.harm(cut, func(from, _ cluster.NodeID) bool { return from == 1 })
	n.nodes[1].claim(Identity{Cluster: 7})
	n.nodes[2].send(1, Control, []byte("members"))
	n.run(time.Second)
}

// Handshakes are lost here, so only the ending of the session can stop the message.
func TestNothingIsSentInASessionThatNamesAnotherFounding(t *testing.T) {
	n := settled(1, 2)
	n.nodes[2].deliver = func(cluster.NodeID, Class, []byte) { t.Error("the message was delivered") }
	n.harm(cut, func(from, _ cluster.NodeID) bool { return from == 2 })
	n.nodes[1].claim(Identity{Founding: 7})
	n.nodes[1].send(2, Control, []byte("members"))
	n.run(time.Second)
}

func TestARefusalIsForgottenOnceThePeerIsGone(t *testing.T) {
	n := newNetwork(1, 2, true)
	n.nodes[1].claim(Identity{Founding: 7})
	n.nodes[2].claim(Identity{Founding: 8})
	n.run(2 * refusalLasts)
	expectLink(t, n, OtherFounding)
	n.nodes[2].dead = true
	if n.run(refusalLasts + time.Second); n.nodes[1].cause(2) != "" {
		t.Error("the refusal is still listed")
	}
}
