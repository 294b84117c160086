// Package limiter keeps the work that strangers can ask for, such as TLS handshakes
// and HTTP requests, from crowding out the node's loop, and from being done too late to be of use.
//
// Go shares the processors equally among runnable goroutines. If a thousand connections have input at once, the loop
// waits behind them all, and misses its heartbeats. At a limiter they sleep instead, until they get a turn.
//
//   - Fewer than half of the processors have a turn at once, and a turn begins at the back of Go's run queue.
//   - A step of a handshake keeps its turn while it computes, however slow the certificate's key is. No turn is kept
//     while its connection reads or writes, so a slow client keeps no other waiting.
//   - Handshakes that have begun go on in the order of their input. One new handshake begins in each round of those.
//   - The newest begins first, since its client has the most time left. A few turns go to the oldest.
//   - A client that hangs up before its handshake has been answered gets no computation.
//
// See journal/tls-crowds.md. It imports only poll.
package limiter
