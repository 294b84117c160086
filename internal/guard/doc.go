// Package guard decides who may lead. Raft keeps the logs safe; the guard owns
// every timer, and so decides whether the group stays available.
//
// It works at two levels. A Node exchanges one Heartbeat with each peer, however
// many groups they share, and each heartbeat renews the sender's support: "I will
// not help depose you for this long". An unbroken period of support is an epoch.
// A Group ties one replica to a leader for one such epoch, and tells the other
// members its MemberState. That is sent only until it is acknowledged, so a group
// in which nothing changes sends nothing.
//
// A Group is made of parts. Each uses only those listed before it.
//
//	Recovery     how far this replica's disk can be believed       recovery.go
//	view         the members, what each last said, and quorums     view.go, quorum.go
//	Clock        bounds on the time that a majority agrees         clock.go
//	following    which leader this replica supports                following.go
//	Leadership   leases, check-quorum and handovers                leadership.go, lease.go, handover.go
//	Election     when to vote and when to campaign                 election.go, votes.go, rank.go
//
// The guarantees:
//
//   - Stickiness. A replica that follows a leader grants no vote until that
//     leader resigns or the support ends. It ends early only if a majority finds
//     that leader late, and no lease rests on it (desertion.go).
//   - Lease. While Leased reports true, no other leader can have been elected,
//     provided that clock rates differ by less than DriftPercent. Confirmed
//     gives the same assurance with no assumption about clocks, and so does
//     Upheld, on a follower (termconfig.go).
//   - Check-quorum. A leader resigns when a majority's support stops arriving,
//     when its entries or its disk stop moving, or when its paths are
//     repeatedly too poor and a peer's are not. If it can, it first brings
//     the next leader up to date.
//   - No disruption. A replica campaigns only when a quorum that it talks with
//     both ways has lost the leader, and then only after better candidates have
//     had their chance. A replica left at a higher term rejoins without an election.
//   - Distrust. A replica whose disk may have forgotten something counts only
//     when every voter agrees, until a leader has proven it.
//   - Succession. Once a process has been proven, no earlier one of its node
//     counts for more than a suspect (holders.go).
//   - Freezes. A FreezeDetector tells the caller when the whole machine has stood
//     still, and so must count as rebooted (freeze.go).
//   - Time. The true time lies between the bounds that Clock.Date gives, whatever
//     a minority of the wall clocks show, and however they all jump once they have agreed.
//
// The package has no I/O, clock or goroutine. It imports cluster, invariant and wire.
package guard
