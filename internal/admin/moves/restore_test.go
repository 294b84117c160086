package moves

import (
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

func TestTheSlotsOfARemovedGroupAreLeftToARestore(t *testing.T) {
	config := &cluster.Config{Groups: 2}
	config.GroupRecords = []cluster.GroupRecord{{ID: 1, State: cluster.GroupRemoved}}
	if found := (records{0: kv.FirstOwnership(0, 2)}).contradictions(config); !slices.Equal(found, []string{UnfinishedRestore}) {
		t.Errorf("found %q", found)
	}
}
