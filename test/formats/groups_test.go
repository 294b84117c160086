package formats

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

func TestRecordsOfGroupsAndMovedSlotsAreStillRead(t *testing.T) {
	file, err := cluster.Parse([]byte("groups = 1\nreplicas = 1\nnode = [{name = 'n1', zone = 'a', peer = 'h:1', client = 'h:2', http = 'h:3'}]"))
	must(t, err)
	described := cluster.Description{File: file, FileIsCopy: true, MovedSlots: []cluster.SlotRange{{Last: cluster.Slots - 1, Group: 1, Epoch: 1}}}
	described.Register = cluster.Register{Cluster: 7, Revision: 4, Groups: []cluster.GroupRecord{
		{ID: 0, Revision: 3, State: cluster.GroupRemoved},
		{ID: 1, Revision: 2, State: cluster.GroupOpen, Founders: []cluster.Founder{{Node: 1}}},
		{ID: 2, Revision: 4, State: cluster.GroupFounding, Founders: []cluster.Founder{{Node: 1, Token: 1<<63 + 1}}},
	}}
	fromLevel(t, level.Fourth, func(r recording) {
		if changes, _ := cluster.DecodeChanges(r.read("register-groups.txt", described.Register.Since(0).Encode)); !reflect.DeepEqual(changes.Groups, described.Register.Groups) {
			r.Errorf("%s: the revision reads as %+v", r.advice(), changes)
		}
		var read cluster.Description
		must(t, json.Unmarshal(r.read("description-groups.txt", func() []byte {
			text, err := json.Marshal(described)
			must(t, err)
			return text
		}), &read))
		if !reflect.DeepEqual(read, described) {
			r.Errorf("%s: the description reads as %+v", r.advice(), read)
		}
	})
}
