package guard

// LacksOnlySeal reports whether nothing that this process has learned speaks against a suspect
// replica's disk. It must have run for long enough to have heard its witnesses.
func (g *Group) LacksOnlySeal() bool {
	r := &g.Recovery
	keptPromises := g.raft.Last().Compare(r.consented) >= 0
	return r.trust == Suspect && !g.node.rolledBack && keptPromises && !g.raft.Installing() && g.node.Age() >= g.node.Timing.MaxSupport
}

// Vouch takes an operator's word in the place of the missing seal. Like a seal, the
// word is overruled by a witness, or by an entry that names a later process.
func (g *Group) Vouch() {
	g.Recovery.trust = Sealed
	g.Recovery.TookHolder(g.holders.Of(g.node.Self).Process)
}
