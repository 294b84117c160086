package cluster

import (
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
)

func TestAFileGivesANodeBackAnAddressThatItLeft(t *testing.T) {
	first := Node{ID: 1, Name: "n1", Peer: "first:1", Client: "first:2", HTTP: "first:3"}
	second := first.At(Node{Peer: "second:1", Client: "second:2", HTTP: "second:3"})
	moved := Register{Revision: 1, Records: []Record{{Node: second, Revision: 1, Joined: 1, Left: leaving(nil, second, first)}}}
	var symptom error
	if merged := moved.Merge(Nodes{first}, false)[0]; !merged.SamePlace(first) {
		symptom = fmt.Errorf("the operator's file gives %s, and the node stays at %s", first.Peer, merged.Peer)
	}
	knownbug.Expect(t, "C213", symptom)
}
