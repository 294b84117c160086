package join

import (
	"errors"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

func TestAJoinWithTheOtherFamilyOfAddressesIsRefused(t *testing.T) {
	for peer, allowed := range map[string]bool{"192.0.2.1:7100": false, "[2001:db8::1]:7100": true, "n1.example:7100": true} {
		err := Applicant{}.checkFamily(cluster.Node{Name: "n2", Peer: "[2001:db8::2]:7100"}, cluster.Nodes{{Name: "n1", Peer: peer}})
		if (err == nil) != allowed {
			t.Errorf("beside %s: %v", peer, err)
		}
	}
}

func TestAJoinWithBlanksInAnAddressIsRefused(t *testing.T) {
	file := &cluster.Config{Nodes: cluster.Nodes{{ID: 1, Name: "n1", Zone: "west"}}}
	for client, allowed := range map[string]bool{"n2.example": true, "n2 example": false, "n2.example\r": false, "n2\nexample:6379": false} {
		_, err := Applicant{Wanted: cluster.Node{Name: "n2", Zone: "west", Peer: "192.0.2.2", Client: client}}.place(cluster.Node{}, cluster.Description{File: file})
		if (err == nil) != allowed {
			t.Errorf("%q: %v", client, err)
		}
	}
}

func TestAJoinWithAMistypedZoneIsRefused(t *testing.T) {
	for zone, others := range map[string]struct{ slips, allowed []string }{
		"west":       {[]string{"wets", "West", "wes", "westt", "wast"}, []string{"west", "east", "west2"}},
		"b":          {[]string{"B", "bb"}, []string{"c", "b1"}},
		"z1":         {[]string{"z-1", "1z"}, []string{"z2", "z10"}},
		"eu-west-1a": {[]string{"eu-west1a", "eu_west-1a", "eu-wset-1a", "eu-west-1"}, []string{"eu-west-1d", "eu-west-2a", "us-west-1a"}},
		"a-hall":     {[]string{"a-hal"}, []string{"b-hall"}},
	} {
		known := cluster.Description{File: &cluster.Config{Nodes: cluster.Nodes{{ID: 1, Name: "n1", Zone: zone}}}}
		isAllowed := func(wanted string, isNew bool) bool {
			_, err := Applicant{Wanted: cluster.Node{Name: "n2", Zone: wanted, Peer: "192.0.2.2"}, NewZone: isNew}.place(cluster.Node{}, known)
			return err == nil
		}
		for _, slip := range others.slips {
			if isAllowed(slip, false) || !isAllowed(slip, true) {
				t.Errorf("beside %s, %s should need --new-zone", zone, slip)
			}
		}
		for _, other := range others.allowed {
			if !isAllowed(other, false) {
				t.Errorf("beside %s, %s is refused", zone, other)
			}
		}
	}
}

// The operator meant c.
func TestAJoinWithASlipThatCouldNameANewZoneIsRefused(t *testing.T) {
	var symptom error
	if checkZone("v", cluster.Nodes{{Zone: "a"}, {Zone: "b"}, {Zone: "c"}}) == nil {
		symptom = errors.New("the node would be the only one of a fourth zone")
	}
	knownbug.Expect(t, "X50", symptom)
}
