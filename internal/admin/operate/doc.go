// Package operate changes where replicas and leaders are while a cluster
// serves: it adds, drains and replaces nodes, and moves leaders.
//
// It stores no state. Each round surveys the cluster, works out from that alone
// the next step for a few groups, and asks their leaders to take it. So an
// interrupted operation is resumed by running it again, from any machine.
// Only a drain remembers earlier rounds, to keep out of the way of another.
//
// A replica always moves in three steps: the new node joins as a learner, is
// promoted once it has caught up, and only then is the old one removed. A
// group thus never has fewer copies than it should. This package keeps the
// zone rule; each leader refuses any step that was planned for other members,
// that would cost it its majority, or that would leave it short of voters.
//
// It imports api, cluster and level.
package operate
