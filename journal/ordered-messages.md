# The order of scripts' messages

## The problem

At level 5 a script's messages ride back with its reply, and the client's node posts them. Nodes race, so the messages leave the order of the commits
([A504](bugs/A504-scripts-messages-leave-commit-order.md)): 44% of them with 64 clients on one key. A node that dies loses them, so notices were added to close their subscribers
([X12](bugs/X12-messages-lost-in-silence.md)), and those cost a fifth of the rate. A retry would post again, so `ONCE` could not cover them.

An audit by a model showed that our argument against any fix was wrong, and sketched one: a numbered outbox that the leader sends on, a high-water mark for each source,
a move that drains the outbox first, and a connection that waits for its earlier messages. We kept the first two, and replaced the two waits.

## The design

- **The outbox** (`kv/outbox.go`) has a backlog for each slot of channels, so a group that is down holds up only its own. A write's messages for its own slot skip it, if nothing is ahead of them.
- **The leader** (`core/outbox.go`) reads a backlog from its own replica with no round of confirmation, since all of it is committed. It has one delivery under way for each, and trims at most every 50 ms.
- **The inbox** (`kv/inbox.go`) has the marks of one source at one slot. Its keys extend those of the slot's notes of watches, so it moves with the slot, and no step of a move changed at level 5.
- **An item may name others that it must follow.** The inbox keeps it until they are posted. That one rule gives a connection's order across groups, and a slot's order across a move.
- **A write publishes only in its turn** (`session/messageorder.go`). Out of turn it is sent as tentative, and is undone if it publishes. Scripts that publish nothing still run side by side.

`enqueue` needs no client and refuses nothing. The adoption of a slot already uses it so, and a sweep can.

## Options

Only the chosen ones were built, apart from the audit's guess from the script's text.

| Question | Rejected | Why |
| --- | --- | --- |
| Which scripts wait? | Those whose text has `publish` | A script can build the name, and any argument with that word would serialise its pipeline. |
| A connection's order | Its next write waits until the last message is posted | While slot 0's group is down, every connection's publishing writes would fail. And a client that goes from slot to slot would pay two commits for each. |
| | The inbox refuses an early item, and its sender tries again | Each change of group would cost a round, so a backlog could grow faster than it drains. |
| A move of the writing slot | It drains the outbox first | A busy outbox is never empty, and a channel's group that is down would stop the move or pause its slots. |
| A full outbox | Refuse the write | An expiry cannot be refused. And the subscribers of a group that is down for 5 s are closed anyway. |
| The bound | One limit for all backlogs | One that is stuck would take it all. A backlog now grows only while it is smaller than the free room, as in a switch's shared buffer. |
| Numbers | A plain count | A group that has lost the end of its log would use them again, and the inbox would drop new messages in silence. They follow the log's clock. If an inbox is ahead all the same, its subscribers are closed. |
| An item whose source is down | Wait for ever | One dead group would stop every plain channel's scripts. After 10 s the item is given up, and the subscribers are closed. |
| | Give up only an item that has not arrived | That was the first form. Once a restore had dropped the marks, two inboxes could wait for each other for ever. Now whatever is not posted in time is given up. |

## Measurements

Three nodes with six groups shared three cores with the clients, on a busy machine. Each script raises a counter and publishes it to one subscriber. 0.4.0 and level 6 took turns, in three runs of 3 s.
No quiet machine was used. Every message arrived.

| Clients | Pipeline | Slots | Channel | 0.4.0, scripts a second | Level 6 | Late in 0.4.0 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 1 | plain | 413 to 474 | 444 to 494 | |
| 1 | 1 | 1,000 | plain | 416 to 490 | 446 to 505 | |
| 64 | 1 | 1 | plain | 8,300 to 10,800 | 9,800 to 13,000 | 42 to 44% |
| 64 | 1 | 1,000 | plain | 6,000 to 7,400 | 7,700 to 9,400 | 0.8% |
| 1 | 100 | 1 | plain | 15,600 to 17,800 | 15,400 to 19,600 | |
| 1 | 100 | 1 | its own slot's | 15,500 to 17,600 | 20,000 to 22,700 | |
| 1 | 100 | 1,000 | plain | 10,600 to 12,900 | **447 to 492** | |
| 1 | 100 | 1,000 | none | 18,400 to 20,800 | 14,900 to 19,900 | |

None was late at level 6. The row in bold is the price of the order: see [A600](bugs/A600-publishing-pipelines-take-turns.md). In the last row, each script travels as a batch of one, to carry its mark.

## What is left

- The circle of A504 is real: a connection's publishing writes in different slots must commit one after another. Those of one group could share an entry, which needs a batch of several slots ([X45](bugs/X45-long-pipelines-on-slow-links.md)).
- A session has no ID for a write that got `UNKNOWN`, so its later messages from other slots may overtake that one's.
- A slot that is restored has no marks. An older connection may then name a message that was posted long ago, which holds up its group's messages for 10 s, and closes the subscribers once.
- A loss closes all the subscribers of a slot, where a notice closed those of one channel.
- Some dozens of backlogs that are stuck, each with a message of 1 MiB, can still fill an outbox for the others.
- Level 5's notices, and the session's posting, remain whole. A cluster needs both until `finalize`.

## Tests

`TestScriptsMessagesUnderFaults` in `internal/sim` runs scripts, `ONCE` with retries and `PUBLISH` among the usual faults, with moves, groups that come and go, and a raise from level 5.
A subscriber must see each counter's values with no gap or repeat, and each connection's order. The promise check does the same on real processes. `test/mutation/testdata/outbox.rules` has 13 mutants.
