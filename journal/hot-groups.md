# Spreading a hot group's clients

## The problem

The slot map gave each group to its preferred leader, which saves a hop. For a hot group that put a third of the clients' sockets on the one node whose loop bounds the group,
and left the follower beside it idle. Of five nodes, three took all the clients.

A hot city is one hash tag, and so **one slot**. A slot map can give a slot to only one node.

## The design

- **The leader judges.** It counts the requests that it serves, and those that followers report with [their questions](follower-reads.md). At 20,000 a second over one election timeout, it tells every node through the gossip contacts.
  A node could not judge by its own clients, since those leave, and the zone's maps would disagree.
- **No flapping.** The news is believed for a minute, and repeated every ten seconds while the rate is at least half. The count is of the whole group, so moving the clients does not change it. No message says that a group has cooled.
- **Who shares.** The zone's followers. If the leader is the zone's only voter, up to four other nodes, which at least take the sockets. Beside a follower they are left out, since they would send every read to the leader again.
  No other group's owner changes.
- **One slot, several nodes.** The map has twelve variants, and a hash of the client's address chooses. So a host gets the same map from every node of its zone, at every refresh, and different hosts use different nodes.
  `CLUSTER SLOTS` also lists all the sharers, in the metadata that Redis leaves open. The Go client draws one for each request, so one host spreads too. Each thread of the lab's load takes one, as a host would.
- **Clients that never refresh** move only with `redirect = true`. The leader then answers `MOVED` by the same rules as a [sick node](sick-nodes.md), so that no pipeline or transaction is split.

### Redirects must not loop

An old leader and a new one would send clients to each other, and so would a hot leader and a follower that has just fallen sick. A connection is redirected for five timeouts after the reason has gone.
So nobody redirects a hot group's clients until ten timeouts after it last learned of any change in hot leaders, members, slots or health, and a leader stops when it loses the lead.
A sick node's clients of a hot group therefore leave three seconds later than its others. This rests on times, not on order, and unlike the refuges of sick nodes no sweep checks it. A loop could cost a client an error, and no write. [U20](bugs/U20-moved-loops-after-a-move.md) was one.

## What was weighed

None of these was built.

| Option | Why not |
| --- | --- |
| Split the group's slots among the nodes | It does nothing for one hot slot. And ioredis refuses a pipeline whose slots have different owners, so pipelines that work would begin to fail under load. |
| A variant for each connection, or at random | A client would change nodes at every refresh, and each change can [part ioredis's `EXEC` from its `WATCH`](bugs/A1-resent-exec.md). |
| List the sharers as replicas | Most clients ignore replicas, and the rest send them only reads. |
| `MOVED` by default | A plain client gets it as an error. |

## Limits

Stock clients behind one address all use one node. The referee fetches the map once, so it does not spread. A node that leads one hot group is still given the clients of another.

[follower-reads.md](follower-reads.md) has the figures.
