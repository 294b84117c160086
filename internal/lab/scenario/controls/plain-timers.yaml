# Raft as its paper gives it. A heartbeat is a call, so the next leaves when the
# last has been answered. A follower that has had none for 150 to 300 ms
# campaigns, with no pre-vote, and anyone may vote for it. Nothing is relayed.
- file: internal/guard/election.go
  old: "type turn struct {"
  new: |
    // runPlainTimer campaigns when the election timer runs out.
    func (g *Group) runPlainTimer() {
      t, n := &g.turn, g.node
      leader := g.member(g.backs.Leader)
      called := leader != nil && leader.heard.Echo > t.answered
      expired := t.deadline != 0 && !called && n.awake >= t.deadline
      if called || expired || t.deadline == 0 || t.term != g.raft.Term() {
        half := n.Timing.Timeout / 2
        expired = expired && t.term == g.raft.Term()
        t.answered, t.term, t.deadline = n.stamp, g.raft.Term(), n.awake+half+time.Duration(n.random.Int64N(int64(half)))
      }
      switch {
      case g.raft.Term() == cluster.FoundingIndex:
        g.awaitTurn() // the first leaders are placed as usual
      case expired && g.able() && g.open():
        g.campaign.id = n.unique()
        g.ExtendCampaign()
        g.raft.Campaign(max(g.raft.Term(), g.termFloor), nil)
      }
    }

    type turn struct {
      answered, deadline time.Duration
      term               uint64
- {file: internal/guard/group.go, old: "g.awaitTurn()", new: "g.runPlainTimer()"}
- {file: internal/guard/election.go, old: "bound := g.Leads() || g.backs.Leader != 0", new: "bound := false"}
- {file: internal/replica/replica.go, old: "PreVote: ", new: "PreVote: false && "}
- {file: internal/host/host.go, old: "Relay: config.Cluster.Relay", new: "Relay: false"}
# Without stickiness there is no lease, so reads take the log and stay right.
- {file: internal/host/serve.go, old: "case !req.Write:", new: "case false:"}
