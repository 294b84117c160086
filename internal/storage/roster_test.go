package storage

import (
	"strings"
	"testing"
)

func TestARosterMayOnlyBeExtended(t *testing.T) {
	o := newOptions(t)
	o.Roster = []string{"a1", "b1"}
	check(t, Init(o, twoGroups))
	s, _ := open(t, o)
	check(t, s.ExtendRoster([]string{"a1", "b1", "c1", "d1"}, 0))
	if err := s.ExtendRoster([]string{"a1", "b1", "d1"}, 0); err == nil {
		t.Error("a running store took a roster that renumbers a node")
	}
	check(t, s.Close())

	inspect(t, o) // a file that is out of date is accepted, and makes the store forget nothing
	o.Roster = []string{"a1", "b1", "d1"}
	if _, _, err := Open(o); err == nil || !strings.Contains(err.Error(), "node number 3 was c1") {
		t.Errorf("opening with a roster that renumbers a node gave %v", err)
	}
}

func TestADirectoryWithoutDataTakesAnyRoster(t *testing.T) {
	o := newOptions(t)
	o.Roster = []string{"a1", "mistake"}
	inspect(t, o)
	o.Roster = []string{"a1", "b1"}
	inspect(t, o)
}

func TestTheCatalogMayRenumberAnyNodeButOneWithData(t *testing.T) {
	o := newOptions(t)
	o.Roster = []string{o.Node, "appended"}
	check(t, Init(o, twoGroups))
	o.Roster, o.Decided = []string{o.Node, "joined", "appended"}, 2
	inspect(t, o)
	o.Roster = []string{"joined", o.Node, "appended"}
	if _, _, err := Open(o); err == nil || !strings.Contains(err.Error(), "which the cluster has given to joined") {
		t.Errorf("opening under another ID gave %v", err)
	}
}
