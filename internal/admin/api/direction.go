package api

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/link"
)

// Direction is one direction of the direct link between two nodes.
type Direction struct {
	From string `json:"from"`
	To   string `json:"to"`
	link.Direction
	// Via is the node through which messages go instead, if any.
	Via string `json:"via,omitempty"`
}

// HeardWithin is many heartbeats, so a peer that is silent for longer is not
// just unlucky.
const HeardWithin = time.Second

// Heard returns the nodes whose heartbeats reach some node that answered.
func (s *Survey) Heard() map[string]bool {
	heard := map[string]bool{}
	for _, status := range s.Statuses {
		for _, peer := range status.Peers {
			heard[peer.Node] = heard[peer.Node] || peer.Silence < HeardWithin
		}
	}
	return heard
}

// Directions returns every direction that either of its ends has measured. It
// leaves out those of a node that is down, which say nothing of the network.
func (s *Survey) Directions() []Direction {
	directions := []Direction{}
	index := map[[2]string]int{}
	answers := s.Answers()
	for _, sender := range answers {
		for _, l := range sender.Links {
			d := Direction{From: sender.Node, To: s.Cluster.Name(l.Peer), Direction: l.Out, Via: s.Cluster.Name(l.Relay)}
			index[[2]string{d.From, d.To}] = len(directions)
			directions = append(directions, d)
		}
	}
	for _, receiver := range answers {
		for _, l := range receiver.Links {
			d := Direction{From: s.Cluster.Name(l.Peer), To: receiver.Node, Direction: l.In}
			if s.Statuses[d.From] == nil {
				directions = append(directions, d)
			} else if i, known := index[[2]string{d.From, d.To}]; known && directions[i].Cut {
				// A sender that hears no acknowledgement cannot tell which
				// direction is cut. The receiver can.
				directions[i].Direction = l.In
			}
		}
	}
	heard := s.Heard()
	down := func(name string) bool { return s.Statuses[name] == nil && !heard[name] }
	return slices.DeleteFunc(directions, func(d Direction) bool { return down(d.From) || down(d.To) })
}
