# G16. Recorded hellos keep a restarted node out

**State:** fixed.

**How it showed.** On a simulated network, someone without the key replayed 13 recorded hellos between two nodes, at 500 a second each way.
A node that restarted did not hear that peer again. It was not staged with real processes.

**Cause.** A node kept four offered sessions, and answers a hello every 4 ms. So replayed hellos pushed a real offer out before a round trip
of 16 ms had ended.

**Fix.** `f2243ed` keeps 256 offers, which is a second's worth. Someone with more recordings could still crowd out real hellos. So with `fa7b6b2`, from level 3, a node
that has turned away 16 hellos from a peer answers each further one with a ticket, which costs only a MAC. A live caller repeats its hello with the ticket, and is read out of turn.
A ticket is good once, at one process, so no recording holds a good one. No clock or stored counter takes part, so a node with a wrong clock or an old disk is never kept out.

**Cost.** Under attack only: memory for the offers, one more round trip for a handshake, and up to 20,000 small packets a second from a node. Replaying faster than that is a flood,
and delays handshakes in proportion. Tickets take the direct link, so they do not help two nodes that can meet only through a relay. A program of an older level counts one as a rejected packet.

**Test.** `go test ./internal/link -run 'Recorded|Ticket'`. `TestRecordedHellos` is the first reproduction, and `TestHundredsOfRecordedHellos` failed before the tickets.
`TestRecordedTickets` was seen to fail when tickets earn no turn. It was not staged with real processes.

**Review, by a model.** A reader who did not write `f2243ed` staged the attack with the hellos of 1,024 restarts, and it still worked. Another read the tickets for short packets, forgery, reuse and endless
exchanges, and found no fault. No new attack was staged.
