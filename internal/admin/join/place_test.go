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
	file := &cluster.Config{Nodes: cluster.Nodes{{ID: 1, Name: "n1", Zone: "west"}}}
	var symptom error
	if _, err := (Applicant{Wanted: cluster.Node{Name: "n2", Zone: "wets", Peer: "192.0.2.2"}}).place(cluster.Node{}, cluster.Description{File: file}); err == nil {
		symptom = errors.New("the node would be the only one of a new zone")
	}
	knownbug.Expect(t, "X50", symptom)
}
