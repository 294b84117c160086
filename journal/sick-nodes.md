# Sick nodes

## The problem

Bad links had become nearly free, and bad hosts had not. A follower that was 40 ms late, or stood still for 100 ms in every 500, gave its own clients waits of about 100 ms, beside a healthy node of the same zone.
The slot map dropped only nodes that were down, and `doctor` said nothing below a delay of 50 ms.

## The design

Each node measures five *vitals* of its own host, once a second: its pauses, its log's waits for the disk, its shortest round trip to another zone, the least loss on those links, and how far it is behind.
One that passes a floor in three of the last five seconds is a symptom. Only then does the node ask others for theirs, so a healthy cluster on quick lines sends nothing new. It is *sick* if it stands out, and it tells its zone.

- **All alike.** A node compares its *median* second with the others' *worst*. Their seconds begin at different times, so with like against like, a fault that struck everyone would make the first to notice it look sick.
- **A line is not a host.** Delay and loss are compared only within the zone, which shares its lines, and count only if the links within the zone are bad too. So a node that is alone in its zone is never called a slow host.
  Its clients have nowhere to go anyway, but such a leader does not yield either, unless it stutters or its disk is slow.
- **The slot map and `/healthz`** leave out the sick unless they are most of the zone.
- **Undone slowly.** A node counts as sick for 15 s after its last symptom. That doubles with each relapse, to four minutes, because its cure may only have been that its clients left.

### Redirects

A client resends by itself after `MOVED`, which is how [A1](bugs/A1-resent-exec.md) lost watches and [A8](bugs/A8-resent-pipelines.md) lost the order of pipelines. So a slot is first redirected only at a command that comes alone, on a connection with no watch or transaction.
The client may have sent more by then, so all that follows in that slot is redirected too. A watched transaction never is. A client that sends only pipelines or transactions leaves at its next look at the slot map.

A node redirects only to a *refuge*: one that said it was well, in answer to a question put after this one fell sick. Each step of a chain of redirects then leads to a node that fell sick later, so there is no circle, even between nodes that cannot talk.
The simulator checks that every 10 ms in `TestSchedulesOfSickHosts`.

### Yielding

With `yield_when_slow`, a sick node ranks last in elections, and a leader with a present symptom hands over. If it is the lead's own load that makes a host sick, the lead would go round the group every four seconds. So a leader does not yield while the last one is still sick.
By default `doctor` names `holdfast balance`, which takes every lead from a sick node. That needed no new command, and `balance` would otherwise have moved leads back to it.

## What was weighed

| Option | Why not |
| --- | --- |
| Each node judges its peers | In a zone of two, each sees the same 40 ms round trip, and blames the other. And the zone's maps would disagree. |
| The leader judges | It may be the sick one, and a node has many leaders. |
| Vitals in every heartbeat | With three replicas in three zones, no two nodes of a zone exchange heartbeats. |
| Judge by the clients' own waits | Those stop when the clients leave, and depend on what they ask. |
| Redirect every command, as Redis does | ioredis gives the application the errors of a pipeline that was partly redirected, and a resent `EXEC` has no watch. |
