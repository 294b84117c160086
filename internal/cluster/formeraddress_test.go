package cluster

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFileGivesANodeBackAnAddressThatItLeft(t *testing.T) {
	for asOf, believed := range []bool{false, false, true, true} {
		file, err := Parse(fmt.Appendf(nil, "addresses_as_of = %d\ngroups = 1\nreplicas = 1\n"+
			"[[node]]\nname = 'n1'\nzone = 'a'\npeer = 'first:1'\nclient = 'first:2'\nhttp = 'first:3'\n", asOf))
		if err != nil {
			t.Fatal(err)
		}
		first := file.Nodes[0]
		second := first.At(Node{Peer: "second:1", Client: "second:2", HTTP: "second:3"})
		d := Description{File: file, Register: Register{Revision: 2, Records: []Record{{Node: second, Revision: 2, Joined: 2, Left: leaving(nil, second, first)}}}}
		advised := strings.Contains(fmt.Sprint(d.CheckPlace("n1")), "addresses_as_of = 2")
		if d.Config().Nodes[0].SamePlace(first) != believed || advised == believed {
			t.Errorf("as of revision %d the node is at %s, and the advice is %v", asOf, d.Config().Nodes[0].Peer, d.CheckPlace("n1"))
		}
	}
}
