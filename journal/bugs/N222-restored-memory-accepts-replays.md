# N222. A machine that is restored with its memory accepts packets again

**State:** partly fixed.

**How it showed.** [C10](C10-restored-machine-reuses-nonces.md) notes it, by reading. It was staged later. That file also says that the links' cipher is this project's own construction, and has had no audit.

**Cause.** A session's keys, and its record of the packets that it has received, are both in the memory that is restored.

**Fix.** A node that [finds that its machine was frozen](../frozen-machines.md) starts again, with new keys and a new process ID.

**What is left.** The old keys last until then. Someone who withholds the new heartbeats and replays the recorded ones at their old pace shows no gap, and a node with no replica gets no heartbeats. The cases of [C3](C3-earlier-process-votes.md) remain too.

**Test.** `TestARestoredMachineAcceptsNoPacketTwice` in `internal/sim` is expected to fail. A leader that is restored, and has heard no heartbeat since, logs a write from packets that it had received before. C3's tests show the restart.

**What a user would see.** Recorded packets between nodes can be replayed to one node.

**What it takes, and how often.** It is resumed from a snapshot of a running machine, which C3 forbids too, and has yet to notice that.
