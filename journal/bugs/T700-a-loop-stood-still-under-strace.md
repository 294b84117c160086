# T700. A node's loop stood still for three seconds in the test of slow disks

**State:** open, and not traced. The likeliest cause was the test's tracer, which is gone. If it recurs, the test now shows where each loop was.

**Found by** CI, once, at `548d6499`.

**How it showed.** In `TestAcknowledgementWaitsForAMajorityOfDisks`, one of the three nodes that ran under `strace` answered a write to each of five groups with `UNKNOWN`, all after 2.90 s. The checker had measured no stall.

**What the replies prove.** Their words and time are those of the session's own timer, so the gateway ran. The loop would have answered by 2.6 s, and would have given up its own group's write within a lease period. So the loop did not run.
Nor had it missed a wake-up: the gateway serves clients by itself for so long only while a turn has begun and not ended. One thread therefore stood in one turn for at least 2.4 s.

**What was tried.**

| Guess | Finding |
| --- | --- |
| The expiry of writes refused every attempt | It would have ended in the loop's own reply, and sooner. |
| The loop waits for a lock that is held across a sync | A reading of all that a turn calls in `storage` found none. |
| A shortage of processors | In 820 runs, up to 22 at once on eight cores, no write waited so long. One failed in another way, at a load average of 110: a node heard nobody for 400 ms, and resigned. |
| The tracer stood still | `strace` stops each thread that gets a signal, as Go's threads do whenever they are preempted. We stopped the tracer for 4 s and sent the node one such signal. In three tries of five, that node failed all five groups and the checker measured no stall. Its replies came after 4 s, though, and not 2.9. |

[P11](P11-waking-node-refuses.md) is the only other node that CI has seen stand still for no known reason, and it ran under `strace` in the same test.
A host that withholds one virtual processor for 3 s would look the same, and so would a turn that never ends. Neither is ruled out.

**Change.** A seccomp filter now holds each sync for 100 ms, and touches nothing else. No limit or excuse changed. A build that does not sync still fails the test, for all 25 writers.

**What a user would see.** One node answers every write with `UNKNOWN` after 2.9 s.

**What it takes, and how often.** It was seen once, on a node that ran under `strace`. The cause is unknown.
