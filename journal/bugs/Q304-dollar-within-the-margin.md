# Q304. `XREAD ... $` passes over an entry that was sent a moment after it

**State:** partly fixed. No link or fault stretches the margin beyond the election timeout any more. For an entry that overtakes the reader's questions, no fix is possible but a refusal, and that attempt failed.

**How it showed.** A model tester's record, with links of up to 290 ms, had 2 of 21,888 reads that skipped an `XADD` which was sent 300 to 370 ms after them. A later record had 18 of 25,756. The history is linearizable, since the two commands overlap.

**The 18, traced.** The record names nine of them. Eight readers were at a node whose links lost up to all packets or delayed them by 0.2 to 1.5 s, or whose links to its majority lost 30%. The faults around the ninth were not read. Each entry was sent 0.3 to 0.6 s after its reader.

**Causes.** There were three.

1. The margin of [A220](A220-dollar-misses-entries.md) was 150 ms and three *measured* round trips. Gray links made that seconds.
2. A reader that shared a look whose earlier readers had all left never had the voters asked for it, so only that margin covered it. This was found while a test of the third cause failed for every second reader.
3. On slow links the first look was simply accepted. It waits for the writes that are under way, and so passed over up to one and a half round trips of newer entries.

**Fix.**

- Every reader has the voters asked. If a majority is over a heartbeat away, that is at once.
- The bound comes from the majority with the *shortest* logs, by each voter's first answer. Any majority will do for safety, and this one leaves out what had reached only the leader.
  An entry is then passed over only if it reached a majority's logs before the questions did. On even links, however slow, none that was sent after the command can.
- The margin is 150 ms and one round trip, and at most the election timeout. The age of an entry is judged by the node's own log where that shows it, and otherwise by the group's clock.
- A look with a bound does not wait for later writes. Without that, three looks on links of 290 ms took over 3 s.

A tester then showed that the margin followed the round trips of dead voters, so a majority on links of 100 ms refused most readers of a busy stream. It now goes by the voters that have lately been heard.
`TestVotersThatDiedOnQuickLinksRefuseNoReader` failed before that. The tester's script went from 32 refusals of 39 to 1 of 26, in a run whose proxy was 45 ms late, and none of 28 in the next.

**What remains.** The reader's questions are slower than the entry's way to a majority, or are lost or sent late, and the entry comes within the margin.

Take a reader's node that is 50 ms from the others. In one run an `XADD` is sent and acknowledged 20 ms after the `XREAD` arrives. In another, all else happens 40 ms earlier, packets from the reader's node take 10 ms, and those to it 90 ms.
The entry is now acknowledged before the `XREAD` begins. Every process gets the same packets at the same readings of its clocks, whose offsets nobody knows. So the reader gets the same reply in both.
The entry is wrong in the second run, where it would break linearizability, and passing over it is wrong in the first. Only a refusal is right in both.
The argument leaves one way out, which is to hold each `XADD` until every node that might have a reader has answered. Then one dead node stops all writes, against the fifth promise.

**The attempt that failed.** [A patch](../spikes/dollar-without-a-margin.patch) refuses whenever an entry that was passed over *may* be newer than the command. In the simulator, with no fault and 250 entries a second,
it refused 77 of the 100 readers away from the leader on links of 0.25 ms, and all of them from 2 ms on. A retry fares the same, so nobody could follow a busy stream from `$`. Those runs came before the node's own log was used.

**Cost.** A reader of a *busy* stream now gets `TRYAGAIN`, with no fault, if its node is over 150 ms from a majority that is close together: 120 of 120 at 200 ms, and none at 140 ms. On even links, voters refused none at 250 ms and about half at 290 ms.
A node outside the group refused 15 of 20 at 200 ms. Reading after an explicit ID is not affected. On slow links each such command sends each voter a question.

**Test.** These are in `internal/sim`, which is deterministic, and failed before the fix.

| Test | It said |
| --- | --- |
| `TestDollarOnSlowLinksMissesNoLaterEntry`, `TestSlowLinksHideNoMissedEntry` | `the reader got "_\r\n"` |
| `TestDollarIsExactOnEvenLinksHoweverSlow` | `on links of 100ms, the reader at n5 that began before entry 189 got` entry 209 |
| `TestDollarIsFixedForEachReaderOfAFailover` | `reader 1 got "-TRYAGAIN entries may have been added` |

`TestDollarMissesNoEntryThatOvertakesItsQuestion` is expected to fail. The tester's checker ran on real processes with the same two seeds and faults, and only the load of streams. It found no skip in 11,400 reads, nor in 5,463 of a later build. Without the fix, one of those seeds showed 12 in 6,479.

**What a user would see.** `XREAD` with `$` passes over an entry that was added just after the command arrived. The history is still linearizable.

**What it takes, and how often.** The entry reaches a majority before the questions of the reader's node do, and within 150 ms and a round trip of the command, or 300 ms at most. No fix is possible but to refuse every reader of a busy stream. Reading after an explicit ID is safe.
