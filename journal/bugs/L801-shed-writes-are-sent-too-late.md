# L801. On a full line, shed writes are sent again too late, and end in doubt

**State:** never released.

**Found by** two simulated cases that the fix of [K710](K710-a-rise-in-delay-is-counted-twice.md) drew anew. Lines were too narrow, behind buffers of 500 ms.

**Cause.** While any neighbour [tests a suspicion](../suspicion.md), a shed request is tried again for two thirds of its deadline. In a real overload, one node after another begins such a test, long after the leader is sure.
So a write that the leader had refused twice was sent again at 1.4 s or later, into queues that took over a second to cross.

**Fix.** The wait ends once a neighbour is sure. Its report already says so, when it is congested and not testing. That was also true for half a second after a refutation, so a node now says that it tests for as long as it is congested and unsure.

**What is left.** [L8](L8-deep-buffer-leaves-writes-in-doubt.md): buffers still fill, and a write that is logged just then can miss its deadline. [The journal](../luck.md) has the figures, and the five rules that did not help.

**Test.** `TestNoRequestWaitsForATestOnceANeighbourIsSure` in `internal/link` fails without the fix.
