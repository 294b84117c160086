// Package host is everything that one node decides: its links, its replicas,
// and the way each request takes to a leader and back. It works in turns. The
// caller reads the clock, presents what has arrived, and calls Flush; disks and
// state machines are behind the World interface. A real node and the simulator
// differ only in what they put there.
//
// It guarantees that:
//
//   - Every request is answered exactly once, within Deadline.
//   - A write is refused only if no copy of it can still be applied. Otherwise
//     its failure is UNKNOWN (origin.go).
//   - A read sees every write that was answered before it arrived (serve.go).
//   - Requests pass through at most two other nodes, which keep no state about
//     them, so they cannot loop and replies cannot be crossed (route.go). Only
//     a candidate holds some, until its campaign ends (lobby.go).
//   - A leader sheds what its state machine would keep waiting (admission.go),
//     and large reads cannot crowd out the rest (large.go).
//
// The package has no I/O, clock or goroutine. It imports replica, guard, kv,
// link, resp, cluster and wire.
package host
