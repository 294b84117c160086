# Clients' sockets in a poller

## The problem

At one group's peak, waking and scheduling took 30% of the nodes' time, and the gateway 11% ([the profile](speed-after-rows-and-turns.md)). A request woke its connection's reader, the loop and a sender.
Go shares processors equally among goroutines, so a crowd of readers also starved the loop. A probe with a gate, parser slots, converter slots and a pool of senders existed only to undo that.

## What was built

A connection has no goroutine, lock or timer of Go's. Whatever concerns it puts it in one line, and a worker *visits* it: takes its results, reads, parses, advances the session and writes.
A *pass* of visits lasts at most 0.5 ms, and its calls go to the loop together.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How does it use several cores? | One line and one epoll instance. A pass that leaves connections waiting starts a helper, which ends when none is. | A poller for each share of the connections. A quiet node would wait on all of them, and one large value would hold up its whole share. |
| Edges or levels? | Edges, registered once. A short read has emptied the socket, unless the event said that the peer is closing. | Levels, which need a system call for each pause and each full socket. |
| What may run on the loop? | Connections that hold under 64 KiB. A session also says when its next command is slow: a new script takes up to 32 ms to compile, and one input can hold dozens. | Everything, with a check of the clock. That cannot interrupt one command. |
| TLS | The handshake runs on a goroutine behind the turnstile, since package `tls` cannot resume one. Then the socket beneath it is swapped for one that never blocks. A read may fail with a temporary error; a write may not, so one sealed record is kept. | Keeping goroutines for TLS, which would be a second implementation. |
| Accepting | A goroutine on the `net.Listener`, which stops when 256 new connections await their first visit. | Accepting in the poller. A listener moves with its address, and a full port waits out a grace. |
| A loop that is stuck | The gateway's tick takes the lead back, and dates the unread input from when the turn began. | A timer for each turn. |
| macOS | kqueue, always beside the loop. It is compiled, and has never been run. | |

`starvation.go` stays. It measures how late the *host* runs the process, which no poller changes.
