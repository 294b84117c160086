# Blocking commands

## The problem

A dispatch service could tell a driver of an offer only by being polled, which took 135 ms and 270 reads an offer, and every queue library needs a blocking pop.
Waiting had to keep what the other commands promise through failovers, cost nothing to those who do not use it, and be bounded.

## The design

A blocking command is a loop of three steps, run by its client's session (`gateway/session/blocking.go`):

1. **Look.** A linearizable read asks whether there is anything (`kv/look.go`). For `XREAD` it brings the entries, or else the IDs with `$` resolved.
2. **Park.** The node's core repeats that look until it finds something (`core/parked.go`): on a hint, on a change of leader, and every second.
3. **Pop.** A plain write, which to the state machine is all that a blocking command is (`kv/blocking.go`). If another client was quicker, it parks again.

The leader notes which nodes have looked at which keys, in the same step as the look and in memory only (`core/interest.go`). The next write to such a key sends each a hint, and uses the note up.

Every reply comes from an ordinary read or write, so safety needs no new argument, apart from three points:

- A shared look serves only clients that joined before it began. Otherwise a client could get a state from before its command.
- A timeout's null is true of the last look or pop that found nothing, which lies within the command. A command whose first look fails gets that refusal, and never a null.
- A command under `ONCE` begins with a pop, because only the log knows whether its ID has had an element. A pop that finds nothing leaves that ID unused.
  That went wrong three times: [A20](bugs/A20-retry-shares-an-empty-pop.md), [A21](bugs/A21-retry-waits-beside-its-element.md) and [P30](bugs/P30-empty-pop-in-a-failover.md).

## Options

None of the losers was built, but for the last.

| Option | Why not |
| --- | --- |
| Waiters in the state machine, served by the push | It is fair between nodes, and saves two round trips. But the log must then learn of each timeout and dead client, and meanwhile gives them elements. |
| The leader holds the read until the key changes | It saves one round trip. It needs an exception from every deadline and count on the way, and the leader holds a request for each client of the cluster. |
| Followers wake their own clients as they apply | It needs no message, but a node outside the group needs the hint anyway, and followers apply lazily. |
| Hints from `Request.Keys` | A script's scope is its whole slot. With a city under one tag, each claim would wake every driver. So the hook is where a command is called, and it covers only level 4's commands. |
| A message of its own for hints | As the outcome of an old look, a hint takes that look's way back, through members and relays, with no new code. |
| Sharing in the gateway | The simulator would not run it, and it would need a lock. The core has ticks, knows the leader, and has one thread. |
| Reading on behind a blocked command | A client could hold shared memory for ever. The session pauses, and so cannot see the end of its input. It asks the kernel (`POLLRDHUP`) before each pop and once a second. |
| Each command makes its own first look | **Built, and wrong.** When 19,800 readers began at once, the leader shed some, and they got `TRYAGAIN`. One entry makes all of a stream's readers come back at once, so that is the usual case. First looks are now shared, and at most 1,024 are under way. |

A look at a list counts its elements, and the node wakes only that many clients. So a push costs at most one pop in vain for each other node that waits, and not one for each client.

## Figures

`HOLDFAST_FULL=1 go test ./test/clients -run CostOfBlockedReaders -v -blocked 19800`, once. Four nodes, one of them outside the group, and the clients shared two cores of a busy machine. The limit on open files kept it under 20,000.

| 19,800 clients | Cores, all nodes together |
| --- | --- |
| Connected and idle | 0.09 |
| Blocked on one stream | 0.11 |
| Blocked on a stream each | 0.37 |

With a stream each, a reader had its entry 0.44 ms after the writer had its reply at the median, 7.3 ms at p99 and 18 ms at worst, over 1,000 writes. One entry reached all the readers of one stream in 275 ms, which is the sockets' time.

With nobody blocked, a command pays for a few comparisons, and no message, timer or random number is added.

## What is left

- The routine looks are nearly all of the 0.28 cores, at 14 µs each. One question a second for each group, whether the leader is the same and how many hints it has sent, would do their work.
- At most 256 routine looks are under way. On slow links, or beside a group that is down, a lost hint among thousands of keys takes longer than a second to make up for.
- A node outside the group does not see a change of leader, and relies on the routine look.
- A client that is woken and then does not pop, because it has just timed out or gone, leaves the element for the next routine look.
- A client's close is hidden behind a full socket of unread input, and it then pops an element that is lost. Reading on would need unbounded memory.
- Streams record what was trimmed, but no option yet makes a gap an error.
