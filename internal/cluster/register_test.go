package cluster

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func nodeOn(name, host string) Node {
	return Node{Name: name, Zone: "a", Peer: host + ":1", Client: host + ":2", HTTP: host + ":3"}
}

// fileOf returns a cluster file whose first node is the only founder, each on the host of its own name.
func fileOf(names ...string) *Config {
	file, err := Parse([]byte("groups = 1\nreplicas = 1\n[[node]]\nname = 'n'\nzone = 'a'\npeer = 'n:1'\nclient = 'n:2'\nhttp = 'n:3'"))
	if err != nil {
		panic(err)
	}
	file.Nodes = nil
	for i, name := range names {
		n := nodeOn(name, name)
		n.ID, n.Added = NodeID(i+1), i > 0
		file.Nodes = append(file.Nodes, n)
	}
	return file
}

func (d *Description) proposeChange(kind ProposalKind, n Node) error {
	record, _ := d.Register.Named(n.Name)
	changes, err := d.Decide(Proposal{Kind: kind, Node: n, After: record.Joined})
	if err == nil {
		d.Register, err = d.Register.With(changes)
	}
	return err
}

func (d *Description) grant(t *testing.T, kind ProposalKind, n Node) {
	t.Helper()
	if err := d.proposeChange(kind, n); err != nil {
		t.Fatal(err)
	}
}

func (d Description) expect(t *testing.T, want string) {
	t.Helper()
	var got []string
	for _, n := range d.Config().Nodes {
		got = append(got, fmt.Sprintf("%d:%s@%s", n.ID, n.Name, strings.TrimSuffix(n.Peer, ":1")))
	}
	if strings.Join(got, " ") != want {
		t.Errorf("the nodes are %v; want %s", got, want)
	}
}

func TestJoinsAndAppendedNodesNeverShareAnID(t *testing.T) {
	d := Description{File: fileOf("f", "early")}
	d.grant(t, Join, nodeOn("j", "j"))
	d.File = fileOf("f", "early", "late")
	d.expect(t, "1:f@f 2:early@early 3:j@j 4:late@late")
	d.grant(t, Forget, Node{Name: "j"})
	d.grant(t, Join, nodeOn("k", "j"))
	d.File = fileOf("f")
	d.expect(t, "1:f@f 2:early@early 3:j@ 4:late@late 5:k@j")
}

func TestAFileGivesAddressesUnlessTheNodeHasLeftThem(t *testing.T) {
	d := Description{File: fileOf("f", "g")}
	for i := range 3 * maxLeft {
		d.grant(t, Join, nodeOn("f", fmt.Sprint("host", i)))
	}
	d.File.Nodes[1] = d.File.Nodes[1].At(nodeOn("", "edited"))
	d.expect(t, "1:f@host47 2:g@edited")
	Description{File: d.File, Register: d.Register, FileIsCopy: true}.expect(t, "1:f@host47 2:g@g")

	d.grant(t, Join, nodeOn("f", "f"))
	d.expect(t, "1:f@f 2:g@edited")
	d.File.Nodes[0] = d.File.Nodes[0].At(nodeOn("", "mended"))
	d.grant(t, Forget, Node{Name: "g"})
	d.expect(t, "1:f@mended 2:g@")
}

func TestBadProposalsAreRefusedAndRepeatedOnesChangeNothing(t *testing.T) {
	d := Description{File: fileOf("f", "gone")}
	for range 2 {
		d.grant(t, Join, nodeOn("j", "j"))
		d.grant(t, Forget, Node{Name: "gone"})
	}
	elsewhere := nodeOn("j", "j")
	elsewhere.Zone = "b"
	for want, n := range map[string]Node{
		"has forgotten gone":            nodeOn("gone", "gone"),
		"cannot move to zone":           elsewhere,
		"k would share an address with": nodeOn("k", "j"),
		"j would share an address with": nodeOn("j", "f"),
		"letters, digits":               nodeOn("<b>", "b"),
		"as host:port":                  nodeOn("k", ""),
	} {
		if err := d.proposeChange(Join, n); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v got %v; want %q", n, err, want)
		}
	}
	if d.proposeChange(Forget, Node{Name: "nobody"}) == nil || d.Register.Revision != 2 {
		t.Errorf("the register is %+v", d.Register)
	}
}

func TestADescriptionSurvivesItsEncodingAndMakesAFile(t *testing.T) {
	d := Description{File: fileOf("f", "g"), Register: Register{Cluster: 7}, FileIsCopy: true}
	d.grant(t, Join, nodeOn("j", "j"))
	d.grant(t, Forget, Node{Name: "f"})
	d.grant(t, Forget, Node{Name: "g"})
	var read Description
	if text, err := json.Marshal(d); err != nil || json.Unmarshal(text, &read) != nil || !reflect.DeepEqual(read, d) {
		t.Errorf("%s reads as %+v (%v)", text, read, err)
	}
	file, err := Parse(d.Config().AsFile().Marshal())
	if err != nil {
		t.Fatal(err)
	}
	if merged := d.Register.Merge(file.Nodes, false); file.Identity() != d.File.Identity() || !slices.Equal(merged, d.Config().Nodes) {
		t.Errorf("with its own file, the cluster has the nodes %+v", merged)
	}
}
