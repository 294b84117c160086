# Publish and subscribe

## The problem

Socket adapters, caches and job libraries expect `PUBLISH` and `SUBSCRIBE`. Redis promises at most once, so the log's cost buys nothing. But the cluster's ways of
getting a request through, by hedges and retries, would deliver a message twice, and its links do not keep order.

## The design

A subscriber is a [blocked reader](blocking.md) of a stream that is only in the leader's memory, the board (`kv/board.go`).

- A post travels as a read does, so a majority confirms its leader. Its origin never has two attempts open, and answers `UNKNOWN` if the one stays open.
- The board gives each message a mark: the term, and a count. Marks rise across leaders, so a subscriber's last mark is all its state, and a failover needs no code.
- `SUBSCRIBE` reads the present mark before it replies. The session then keeps one look parked for each slot, and gets hints, sharing, pacing and bounds from the blocking commands.
- All plain channels are in slot 0. That gives them one order, and lets a pattern be one look. Sessions match the patterns, so that no client's pattern runs on a leader's state machine.

## Options

None of the losers was built.

| Option | Why not |
| --- | --- |
| Send each message to every node, as Redis Cluster does | It needs no leader. But it needs its own ordering and flow control for each pair of nodes, and every node carries every message, sharded or not. |
| The leader pushes to subscribed nodes | It saves a round trip, and needs the same ordering and flow control. Fetching has both for nothing. |
| Plain channels by their own slots | They would scale. But a pattern would have to ask every group, and one publisher's messages on two channels could swap. |
| Retry posts, and drop copies by an ID | A copy may reach a new leader, which has not seen the ID, so each subscriber's node would have to remember them all. |
| Through the log | It would work in transactions and scripts, and under `ONCE`, at the price of a sync for each message. Streams are that already. |

## Tests

`TestMessagesUnderFaults` checks for copies, order, messages that were refused, and losses in calm. Cases 150 to 249 delivered 260,119 messages with no failure.
Its three cases in the sample fail if a post may have two attempts, if one with an open attempt is refused, or if marks ignore the term.
`TestMessages` compares every byte with redis-server's, in both protocols.

Those three mutants were run by hand, as were three of `core/parked.go` and `core/interest.go`. `test/mutation` does not run the simulator, which is what catches them.

In one run, with six nodes and Python clients on two busy cores, one publisher's pipeline reached one subscriber at 160,000 messages of 100 bytes a second, with none lost. A single message took 2.0 ms at the median and 4.5 ms at p99.

## What is left

- A post that is in flight when its leader dies waits out its deadline, and holds up its connection meanwhile.
- A subscriber is not told when the board has dropped what it had yet to fetch.
- Each board may take 8 MiB, and nothing bounds their sum on a node that leads many groups.
- A subscriber names all its channels in each look, so a thousand channels on a busy connection are slow.

## Publishing from a script or a transaction

| Option | Verdict |
| --- | --- |
| The leader posts as it applies the entry | That reaches only the channels of its own group, and plain channels are all in one. Not built. |
| The messages ride back with the reply, and the client's session posts them | Chosen. The core needs no change, and the reply is recorded with its messages, so whichever hedged copy answers has them. |
| The same under `ONCE`, but with the messages left out of the record | Retries that wait together share the first reply, so both would post. `ONCE` refuses to publish instead. |

The write's reply does not wait for the post. If it did, a committed write would become `UNKNOWN` whenever the channel's group was down.

## From level 5

Posts go through the log after all, since nothing else settles a post whose leader has died. [X12](bugs/X12-messages-lost-in-silence.md) has the design. It closes the first three points that were left.
From level 6, scripts and transactions publish [through an outbox](ordered-messages.md).

## Clients that lose track of a subscription

Libraries expect Redis's habits, and a node that serves every channel and closes subscribers has others. All that is said here of a library comes from its source, unless a run is named.

**node-redis after the map changes** ([A1350](bugs/A1350-node-redis-hears-a-shard-channel-twice.md)). Its plain and cluster clients send the same bytes, so a fix must be harmless to the first. Only the last option was built.

| Option | Why not |
| --- | --- |
| Push `sunsubscribe`, as Redis does and the tester proposed | The plain client drops the channel for good. So does the cluster client, in effect, if the push crosses one of its `PING`s, which it takes the push for an answer to. |
| Close, and answer the next `SSUBSCRIBE` with `MOVED` | The plain client drops all its listeners. |
| Give that library a map of one node, so that a slot moves only when its node leaves the map | It would work in RESP2 too. But every such client loses its saved hop. And one that fetches the map during an outage would move its ordinary subscriptions, be refused, and forget them. |
| Push `SMIGRATED` from the node to itself, and know the cluster client by its second `SSUBSCRIBE` | The library then waits for a moment with no command under way, without pausing. Under steady load it would fail them all after 5 s. |
| Push `SMIGRATED` from the owner to the node, which pins the slot and loses no message | The node cannot see the client fetch the map, so it would push every second, and stall the client's commands at the owner each time. |
| Push `SMIGRATED` from the node to the owner | Chosen. It loses the messages of a few milliseconds, and leaves a subscription behind. |

Two nodes often push at the same moment, when a third has come back. The library fails on the second push while it connects to that third, which one of three runs showed. So each push is repeated once.

**ioredis after a refusal** ([A1351](bugs/A1351-ioredis-forgets-its-subscriptions.md)). It remembers only what its last connection confirmed.

| Option | Why not |
| --- | --- |
| Let every subscription wait out a fault, as socket.io's do | With `socketTimeout`, which it needs to leave a dead machine, ioredis closes such a connection by itself, and forgets. Cluster clients would be held at a node that is cut off. |
| Confirm and then close, for every client | node-redis fetches the map only while its attempts to reconnect fail, so it would stay at a node that is cut off. All other libraries would lose a true error and gain nothing. |
| Confirm and then close, for ioredis's plain client | Chosen. |
