package cluster

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"
)

// onHosts returns a file of three zones, each with two racks of two hosts, which each run two nodes.
func onHosts(settings string) string {
	var text strings.Builder
	text.WriteString("groups = 48\n" + settings + "\n")
	for i := range 24 {
		fmt.Fprintf(&text, "[[node]]\nname = 'n%d'\nzone = 'z%d'\nrack = 'r%d'\nhost = 'h%d'\npeer = 'n%[1]d:1'\nclient = 'n%[1]d:2'\nhttp = 'n%[1]d:3'\n", i, i/8, i/4%2, i/2)
	}
	return text.String()
}

func TestVotersShareNoHostOrRackIfTheyNeedNot(t *testing.T) {
	c, err := Parse([]byte(onHosts("")))
	if err != nil {
		t.Fatal(err)
	}
	held := map[NodeID]int{}
	for g, members := range c.FirstPlacement() {
		racks := map[string]bool{}
		for _, id := range members.Voters {
			racks[c.Nodes[id-1].Zone+c.Nodes[id-1].Rack] = true
			held[id]++
		}
		if len(racks) != 5 {
			t.Errorf("group %d has the voters %v, in only %d racks", g, members.Voters, len(racks))
		}
	}
	for _, n := range c.Nodes {
		if held[n.ID] < 9 || held[n.ID] > 11 {
			t.Errorf("%s holds %d replicas, and its share is 10", n.Name, held[n.ID])
		}
	}
	moved, _ := Parse([]byte(strings.Replace(onHosts(""), "'h0'", "'h1'", 1)))
	if moved.Extends(c) == nil {
		t.Error("a founder's host may change, though the first placement depends on it")
	}
}

func TestTheSettingsOfHealing(t *testing.T) {
	c, err := Parse([]byte(onHosts("replace_after = '90s'") + "spare = true\n"))
	if err != nil || c.ReplacesAfter() != 90*time.Second || len(c.Founders()) != 23 {
		t.Fatalf("got %+v, %v", c, err)
	}
	if again, err := Parse(c.Marshal()); !reflect.DeepEqual(c, again) {
		t.Errorf("the file reads back as %+v, %v", again, err)
	}
	for _, bad := range []string{onHosts("replace_after = '1s'"), onHosts("replace_after = ''"), onHosts("replace_after = 'never'"), strings.Replace(onHosts(""), "'r0'", "'r 0'", 1)} {
		if _, err := Parse([]byte(bad)); err == nil {
			t.Errorf("this file was taken: %.120s", bad)
		}
	}
}
