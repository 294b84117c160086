package formats

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/storage"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

func TestARegisterIsStillReadAndWritten(t *testing.T) {
	file, err := cluster.Parse([]byte("groups = 1\nreplicas = 1\nnode = [{name = 'n1', zone = 'a', peer = 'h:1', client = 'h:2', http = 'h:3'}]"))
	must(t, err)
	register := cluster.Register{Cluster: 7, Revision: 3, Records: []cluster.Record{
		{Node: cluster.Node{ID: 1, Name: "n1", Zone: "a", Retired: true, Forgotten: true}, Revision: 3, Settings: "groups = 1\n"},
		{Node: cluster.Node{ID: 2, Name: "n2", Zone: "b", Peer: "j:1", Client: "j:2", HTTP: "j:3", Host: "j", Rack: "r", Spare: true, Added: true}, Revision: 2, Joined: 2, Left: []uint32{9}},
	}}
	fromLevel(t, level.Fourth, func(r recording) {
		r.expect("register.txt", []string{string(register.Since(0).Encode())})
		o := r.options()
		store, _, err := storage.Open(o)
		must(t, err)
		defer store.Close()
		path := filepath.Join(o.Dir, "CLUSTER")
		recorded := r.read("description.txt", func() []byte {
			must(t, store.RecordDescription(cluster.Description{File: file, Register: register}))
			content, err := os.ReadFile(path)
			must(t, err)
			return content
		})
		must(t, os.WriteFile(path, recorded, 0o600))
		if read, _ := datadir.RecallDescription(nil, o.Dir); !reflect.DeepEqual(read.Register, register) || read.File.Identity() != file.Identity() {
			r.Errorf("%s: the description reads as %+v", r.advice(), read)
		}
		must(t, os.WriteFile(path, bytes.Replace(recorded, []byte("j:1"), []byte("k:1"), 1), 0o600))
		if _, found := datadir.RecallDescription(nil, o.Dir); found {
			r.Error("a damaged description was read")
		}
	})
}
