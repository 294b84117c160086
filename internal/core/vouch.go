package core

import (
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Doubt describes a replica that is not trusted. Its JSON form is part of GET /status.
type Doubt struct {
	Group int `json:"group"`
	// Vouchable means that it lacks only a seal, and that nothing shows it to have lost anything.
	Vouchable bool `json:"vouchable"`
}

// Doubts lists the node's replicas that are not trusted.
func (rs *Replicas) Doubts() (doubts []Doubt) {
	for _, g := range rs.held {
		if !g.Guard.Recovery.Trust().Trusted() {
			doubts = append(doubts, Doubt{Group: int(g.id), Vouchable: g.vouchable()})
		}
	}
	return doubts
}

// vouchable is false for a founder that has met a stranger, which may hold the group's true history.
func (g *group) vouchable() bool {
	mayBeRebuilt := g.Last().Term == cluster.FoundingIndex && g.core.registrar.hasMetStranger()
	return slices.Contains(g.core.config.Unsealed, g.id) && g.Guard.LacksOnlySeal() && !mayBeRebuilt
}

// Vouch gives an operator's word for a running replica. It may be repeated.
func (rs *Replicas) Vouch(id cluster.GroupID) error {
	g := rs.find(id)
	if g != nil && g.vouchable() {
		g.markDirty().Guard.Vouch()
	}
	if g == nil || !g.Guard.Recovery.Trust().Trusted() {
		return fmt.Errorf("%s refuses to vouch for group %d: its replica is missing, empty, damaged or known to be old, or has only just started", rs.name(rs.config.Self), id)
	}
	return nil
}

// RollbackStored reports that the disk now says what RolledBack does.
func (d *Disk) RollbackStored() { d.node.RollbackStored = true }
