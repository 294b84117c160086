// Package link carries messages between nodes over UDP, on networks that lose,
// delay, reorder or cut them.
//
// [Mesh] is the whole protocol as a pure state machine: it has no I/O, clock or
// goroutine, and takes its randomness from its caller, so the simulator runs the
// code that ships. [Socket] is the thin shell that moves its packets.
//
// # Guarantees
//
//   - Only holders of the cluster key can read or forge a message. A recorded
//     packet is never accepted twice, also after either end restarts.
//   - A message is delivered at most once, in any order. It is resent until it
//     is acknowledged, or the peer has acknowledged nothing for two seconds.
//   - Nothing crosses a restart: see [Handler].
//   - Heartbeats keep arriving while the direct link, or any path through one
//     relay, works.
//   - After a first burst, bad links only about triple an idle node's packets.
//   - Every queue is bounded, and a packet from a stranger costs one MAC check.
//
// # How it works
//
// Every packet to a peer has its own number, whichever path it takes, and the
// peer reports which numbers arrived and when (arrivals.go). From that one
// signal the sender learns what to resend (outbox.go), each path's loss and
// delay (ledger.go, path.go), the largest packet that passes (size.go) and how
// much may be in flight (window.go). It then chooses the paths, and the number
// of copies, that make a message unlikely to be late (routes.go), as far as its
// budgets allow (copies.go, spare.go). A busy link sends erasure-coded repairs in
// place of copies (repairs.go, code.go). The two directions choose independently.
// A resend does not wait for any of this: it tries several paths at once
// (transmit.go). Each host also says how late it runs, so that a busy one is not
// taken for a queue (strain.go).
//
// The package imports cluster and wire.
package link
