package kv

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Nodes 1 and 2 are in the slot map, and the first counts the others. Hosts 1 and 3 have one server each, and host 2 has two.
func TestAHostsOnlyServerIsGivenTheWholeCountAtItsNode(t *testing.T) {
	const topic = PlainChannel + "socket.io-request#/#"
	at := func(node, host uint64) Attendee {
		return Attendee{Node: cluster.NodeID(node), Process: node, Host: host, Number: host}
	}
	var list attendance
	for _, server := range []Attendee{at(2, 1), at(1, 2), at(2, 2), at(3, 3)} {
		present := server.Attend(topic, true)
		list.serve(&present, 1, 0)
	}
	for asker, want := range map[Attendee]string{
		at(2, 1): ":2\r\n", at(1, 1): string(ReplyCountedElsewhere),
		at(1, 2): ":1\r\n", at(2, 2): ":0\r\n",
		at(1, 3): ":1\r\n", at(2, 3): ":0\r\n", at(3, 3): ":3\r\n",
	} {
		count := asker.CountByHost(topic, []cluster.NodeID{1, 2}, asker.Node == 1)
		if reply, _ := list.serve(&count, 1, gatherMilli); string(reply) != want {
			t.Errorf("host %d got %q at node %d; want %q", asker.Host, reply, asker.Node, want)
		}
	}
}
