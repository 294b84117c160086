# N232. An answer can come after the promised three seconds

**State:** partly fixed. For a node that does not run, or has yet to be given a connection, no fix is possible.

**How it showed.** The fixes of [P8](P8-starved-node-answers-late.md) and [A35](A35-unread-requests-answered-late.md) left these forms. The first was seen on real processes, and the others were found by reading.

**Cause.** A process that does not run cannot answer. No deadline counts a wait before a connection is read, and a connection that is in line for input keeps its place when a deadline rings.

**Fix.** A connection whose deadline rings now leaves its place in line, and passes the others.

**Why no fix is possible for the rest.** A stall may begin just before any moment at which the node means to answer, and last beyond any margin. Only an answer at once would be safe from that.
A connection in the kernel's queue is unknown to the node. A client cannot send a command before its TLS handshake has ended, so that wait precedes the request. To count it would refuse commands that have not waited at all.

**Test.** In `internal/gateway`, `TestARequestIsAnsweredInTimeThoughItsClientSendsOn` said `with rotations of 300ms, the reply came 3.066s after the request was sent` before the fix. `TestAStallAtTheDeadlineDelaysNoAnswer` is expected to fail.
Both ran 30 times under the race detector, on the fake clock.

**What a user would see.** An answer is late: after 3.2 s from a node with a fifth of a processor. Let clients wait 3.5 s, and treat a timeout as `UNKNOWN`.

**What it takes, and how often.** The node stalls just as a request's time runs out, for over 500 ms on fast links or about 120 ms on the slowest. Or its connection waits in the kernel's queue. No fix is possible.
