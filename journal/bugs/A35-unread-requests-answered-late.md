# A35. A request that waited unread behind a crowd was answered after 3 s

**State:** fixed. The causes came with [the poller](../poller.md), and no release had them.

**How it showed.** On two cores the lab's `overload` once saw no `TRYAGAIN`, because its clients waited unread. We then read the code for each place where such a client can wait.
On the fake clock, with rotations of 0.3 s and a node that answers nothing, the reply came 3.2 s after sending. It took 3.5 s on a new connection, and 8.0 s at the end of a full accept queue.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A connection whose deadline rang went to the back of the rotation. | It passes the others, as one with results does. |
| A new connection's input was dated from its first visit. | It is dated from when it was accepted. |
| The kernel's queue of 4,096 took sixteen rotations to empty, and no deadline counted that. | Accepting pauses for at most 0.1 s in each 256 connections. After a pause, the kernel is asked when a connection's input came. |

The pause has since gone, and with it the question to the kernel. Newcomers wait in [a lobby](../lobby.md), which dates them itself.

**What is left.** No deadline counts a wait for a TLS handshake, or in the kernel's queue.
A connection that is already in line for new input keeps its place there when an earlier request's deadline rings, so a client that sends without waiting can be answered up to one rotation late.

**Test.** `go test ./internal/gateway -run AnUnreadRequest`. All three cases fail without the fix.

**Review.** None yet.
