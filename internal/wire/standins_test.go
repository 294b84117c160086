package wire

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Lists of members are stored, so these bytes belong to the fourth level.
func TestAListWithAStandInKeepsItsBytes(t *testing.T) {
	members := cluster.Members{
		Index: 9, Term: 2, Birth: 1, Voters: []cluster.NodeID{1, 2, 4}, Learners: []cluster.NodeID{5},
		StandIns: []cluster.StandIn{{Node: 5, For: 4, Place: 3}},
	}
	encoded := AppendMembers(nil, members)
	if got := hex.EncodeToString(encoded); got != "0902"+"8180808010"+"818004"+"050403"+"03010204"+"0105" {
		t.Errorf("the list is encoded as %s", got)
	}
	if got := NewReader(encoded).Members(); !reflect.DeepEqual(got, members) {
		t.Errorf("it reads back as %+v", got)
	}
}
