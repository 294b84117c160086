# The rules of overload

These are the rules of 0.5.0 in full. [The design](../docs/design.md#overload) has their summary.


A cluster that is asked for more than it can do serves what fits, and answers the rest with `TRYAGAIN`. Excess requests
wait at their *origin*, the node that received them. There they cost no network traffic, and can still be refused with
the certainty that they were not applied. On this page, a *line* is the network between two zones, and it is *full* when
it is saturated.

## One deadline

A request's age counts from when the origin reads it, wherever it then waits.

| Age | What happens |
| --- | --- |
| 2 s | The request is refused if it has not started. The origin withdraws a write that is still in a leader's slow queue, as it does when the client has gone. |
| 2.5 s, or up to 2.85 s on slow links | No leader logs the write any more, and the origin gives up. It answers `UNKNOWN` if the write may be in a log, and otherwise `TRYAGAIN`. |
| 2.9 s, or from 2.3 s on a node that is short of CPU | The connection answers by itself, in case the node's event loop is late. |

Commands of a pipeline that travel together must be logged in the time of the oldest.
A command that has waited half a second to be read is not run if its client has closed the connection meanwhile.

## Admission at the origin

| To be | A request needs | Otherwise |
| --- | --- | --- |
| Read | [Memory](../docs/clients.md#limits-on-connections), which it keeps until its reply is sent | Its socket is not read. |
| Forwarded, if it is over 64 KiB | Room in its group's window of 1 to 4 MiB | It waits, and is shed once the group has stalled for a second. |
| Forwarded, while the origin holds over 1,024 requests | Room under its group's concurrency limit | It waits, and is shed after 200 ms in which others were answered late. |
| Forwarded over a [full link](congestion-rules.md) | A send queue of under 50 ms | It waits, and is shed after 200 ms. |

The window and the concurrency limit grow with each prompt answer, and shrink with each late one.

The origin holds a shed request for 200 ms before it refuses it. It retries these instead:

- A request that cannot be the cause of the overload is retried for up to 1.4 s. That means a small request while the
  origin holds over 4 MiB of large writes, or a write while it holds under 16 KiB of writes. Such a write is retried for
  only 0.7 s while a line is full.
- The commands of a [bulk load](../docs/clients.md#pipelines) are retried in order.
- Small requests are retried while [congestion is unconfirmed](congestion-rules.md#requests-give-way-only-on-evidence).

## Fair shares

Once the [users file](../docs/configuration.md#users-and-rights) and the password file name two users who may read, each user has its own concurrency limits
at each origin. They keep a group's answers to about 10 ms, or twice what its links and disks take, so a flood waits at its own nodes while other users pass it. A
user with under 32 small commands in flight from a node to a group never waits there. Large values, many arguments and scripts
count as several commands. [The journal](fair-shares.md) has the measurements.

- Users who all want more get equal shares for each node that they connect to. A flood through 30 nodes gets three
  times as much as one through 10, and beyond that it lengthens the queue, by 32 commands for each node.
- A flood's pipelines travel in smaller batches, so it runs up to a third slower than it would alone.
- If the disks slow down sharply, a busy user may be held back for up to a second, until its nodes have found that out.
- Nodes find that out together, by their wall clocks. If those differ by over 15 ms, a flood may keep a longer queue.
- Reading a flood's commands and sockets still takes its nodes' processors and [memory](../docs/clients.md#limits-on-connections). Thousands of connections, or deep
  pipelines over all slots, can therefore still delay other users, and have a few of their requests refused.

To cap a user as well, give it `rate = 5000` in the users file. That is data commands and messages a second **at each node**.
Its connections are then read more slowly, and a command that would wait over a second gets `TRYAGAIN`.
`holdfast status --clients` lists the busiest users and connections, and `CLIENT KILL` closes them.

## New connections

A client that times out usually disconnects and reconnects, which costs the node as much as several requests. So if a
client disconnects without its reply while the node has 1,024 requests pending, the node starts to queue new connections
without reading them. Until that happens, no connection waits, however many arrive.

The node admits the newest connection first, because its client is the most likely to be still waiting:

- It admits one for each request that it answers within 5 ms. A slower answer counts for proportionally less.
- It admits up to 6,400 more a second, in proportion to how far it is below 1,024 pending requests.
- It admits any connection that has waited 0.7 s, whatever the load, or closes it if the client has gone.

An operator, or a client with the [recommended timeouts](../docs/clients.md), can therefore always connect. Without TLS, the
wait counts towards the first command's deadline. `holdfast_client_connections_delayed_total` counts the connections
that waited. TLS handshakes then [take turns](../docs/configuration.md#tls).

## Shedding at the leader

A leader sheds a request that would wait over 250 ms, either for the state machine or behind 512 KiB of uncommitted
writes. It also sheds one that needs a full link, or a voter that is too far behind to catch up in time.

- A wait is measured only up to the moment when its queue last moved, so an election or a stalled disk sheds nothing.
- Writes of 2 KiB or more are *large*, and never count as a backlog against small ones.
- While over 1,024 requests wait for the state machine, those from other nodes may wait only a quarter as long. While
  fewer wait, small writes may wait twice as long.
- No queue at a leader holds more than 32,768 requests or 32 MiB.

## One slow queue

Work that would delay other requests waits at the leader, oldest first, while those requests pass it.

| Work | It waits for | For at most |
| --- | --- | --- |
| A [costly](../docs/commands.md#work) read | One of two permits, and memory for its reply | 0.5 s |
| A costly write | A single permit | 2 s |
| A large write, or one in a bulk load | The slowest follower that is accepting entries, and the leader's store if it is overloaded | 2 s; a large write goes ahead after 1 s |
| A write from a connection that writes over 2 KiB a second | The leader's store, if it is overloaded. [Heavier connections give way first](floods.md). | 1 s; it then goes ahead |
| Any other write that adds data | The leader's store, if such writes alone are about to stop it | 2 s |
| A script, or a write of 16 arguments or more, while the disk is slow | Its data to be prefetched | 1 s; it then goes ahead. It does not wait if cold reads keep every fetcher busy. |
| A script, or a write of 256 arguments or more | Earlier ones to be applied, once they amount to about 0.3 s of work | 2 s |

## Why overload does not sustain itself

- **Refusals are rate-limited,** since each one invites a retry. A node sends one for every two answers, plus a thousand
  a second, and holds the others for up to 2 s.
- **Hedges are limited** to 16 in each heartbeat for requests that the leader is known to have. Requests that passed the
  concurrency limit are not hedged.
- **Retries are deduplicated.** A retry joins the write that is already in flight, and a node answers directly the retry
  of a large write that it recently applied.
- **A full line carries only what it must.** Each group sends over it only to one majority, and the other followers
  catch up when there is room. A follower that keeps up answers its clients' reads, so their replies do not cross it.
- **Nodes that are short of CPU send fewer packets.** If all of such a node's round trips exceed 10 ms, it batches its
  messages to each peer for as long as the excess, up to 90 ms. The heartbeat shares their packet, and no relay is tried
  for a peer that still answers. Votes are never delayed. A node that is alone in its zone never does this, because it
  cannot tell such a wait from slow lines. Lossy links keep their extra copies until the excess reaches 30 ms.
- **Leaders stay in place** when every node suffers the same delay. A leader steps down for slow links only after
  hearing that its successor's links are sound. A path between CPU-starved hosts that has slowed by over 100 ms does not
  count as sound.
- **Logins are slowed,** to as few as five a second, while a node refuses requests because a line is full. Clients from
  another zone would add to that line's load. The first `AUTH`, `HELLO` or `PING` waits for up to 2 s, and then gets
  `TRYAGAIN`, which closes the connection. It does not wait if it arrives with a data command.

## Limits

- Even a refusal costs a read and a write. If more connections wait than the cluster can serve within their timeout,
  clients keep reconnecting. Queueing the connections does not spare the kernel its work on them, so
  [goodput falls](../docs/results.md#overload). Make clients [wait and back off](../docs/clients.md), and keep their connections open.
- In the first seconds after a line narrows sharply, more requests are refused than necessary, until congestion control
  has found the new rate.
- Clients that retry in another zone add their own traffic to a full line. If even a majority's writes do not fit, that
  traffic can take the whole line. Keep clients in their zone while its nodes answer.
- New connections are also queued when clients with short timeouts disconnect during a busy group's failover, or under a
  load that the node could just have carried. That can double their p99, or cost a tenth of the throughput.
- A node with over 1,024 requests waiting sheds some for a few seconds after a disk slows down sharply, until its limits
  adapt.

The journal has the measurements for [this design](one-overload-design.md), for
[the connection queue](lobby.md) and for narrow lines, [in a burst](crossing-clients.md) and
[under a steady load](too-narrow.md).
