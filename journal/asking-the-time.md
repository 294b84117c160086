# Asking for the time while a write travels

## The problem

A key's life must begin no earlier than its write arrived, while any minority of clocks is wrong. A leader whose two clocks have stopped cannot tell, and neither can
an origin that stopped with it ([K26](bugs/K26-stopped-leader-shortens-lives.md)). So a third voter's clock must be read *after* the write arrived. A heartbeat that merely
reaches the leader later will not do, since it may have waited in a buffer through the stop. The news of the write must go from the origin to that voter, and from
there to the leader. That takes two one-way delays, and the write itself takes one. **One extra delay is therefore the floor** for any design that dates an entry before it is logged.

It matters in a failover. On links of 290 ms a new leader commits about 2.3 s after the old one dies, and a request is held for 2.85 s. Each delay that a write spends
unproposed at a leader comes out of the difference.

## Options

Simulated links, five voters, `SET k v EX 9` through each of the four followers. In the failovers the leader dies at some moment in the second after the write is sent.

| Design | Calm, 1 ms | Calm, 290 ms | `UNKNOWN` at 230 ms | 270 ms | 290 ms |
| --- | --- | --- | --- | --- | --- |
| The origin's word counts (level 3, and wrong); a write with no life is the same | 4.4 ms | 0.87 s | none | none | none |
| The leader asks when the write reaches it | 6.0 ms | 1.46 s | 0 of 36 | 4 of 36 | 12 of 36 |
| **The origin asks, and the voters answer to the leader** | 5.1 ms | 1.16 s | 0 of 84 | 0 of 84 | 0 of 84 |

The second row's figures are from an earlier trial, and were not measured again. The 84 are deaths every 50 ms, which include every 100 ms. The slowest of them took 2.33, 2.66 and 2.87 s.

**That grid hides a narrow miss.** With deaths every 10 ms from 480 to 640 ms, which is the worst stretch, none of 68 failed at 280 or at 285 ms. At 290 ms four did, all for a
death at 570 ms, and at 299 ms 36 did. So above 285 ms, a death in the last 10 to 90 ms of the wait costs such a write an `UNKNOWN`. It is an honest answer, and the price of the floor above.

Two designs with no extra delay were thought through and not built.

- **The origin holds the reply until its own poll returns, as for a read.** A read can be made again, but by then the write is applied with its short life. Other clients see
  the key go early, and a retry under `ONCE` gets the first reply.
- **The life is provisional until a later entry confirms its date.** That changes what every entry with a life does, needs a list of such keys in the data, and lets `PEXPIRETIME` change.

## Details that were chosen

- The question is one for each group and turn, and names the origin's newest ticket, so any number of writes share it. Questions are spaced by a quarter of a round trip, as polls are, but by 10 ms at most.
  The polls' own spacing would add up to 145 ms on the links where time is shortest.
- The leader sends no hurried heartbeats for such a write. A question and its answers are seven small messages, and a round of heartbeats is eight larger ones. If answers are lost, or say that it is much later than the leader thought, the
  regular heartbeats decide, at most 60 ms later than hurried ones would.
- A voter answers to the leader that *it* follows, so a node without a replica can ask too.
- Writes wait in one queue for each origin. In a single queue, an origin whose questions are lost would hold up the others.
- An answer passes through a third node, so unlike other messages it can outlive the process that asked. Tickets start at random, and an answer covers only the 2^24 before its own.
- A write that its origin held through an election asks nothing. The origin has heard a majority meanwhile, and sends their time along.
