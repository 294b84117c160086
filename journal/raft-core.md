# The Raft core

## The problem

Stock etcd/raft with pre-vote and check-quorum fails three ways on gray links: a stranded higher term
deposes a good leader, a leader whose entries do not pass stays for ever, and lease reads have a stale
window ([research/raft-on-bad-links.md](research/raft-on-bad-links.md), B1, B4 and B5). The spike
cured them with a guard, but for one group, with a ping per group, and with three undocumented tricks.
A node here may hold 1,000 groups.

## The library

| Option | Evidence | Verdict |
| --- | --- | --- |
| etcd/raft, unforked, behind a guard | Every experiment in the research ran on it with no fork | Chosen |
| Dragonboat | Its core is internal, steps down on a higher-term reply, and has no released pre-vote | Read, not run |
| Our own core | Needs the same guard, plus log matching and membership with no field history | Not built |

## Sharing heartbeats among groups

A promise belongs to a pair of nodes, but "I back you" belongs to a replica. The two are tied by an
*epoch*, the name of an unbroken run of promises. A replica backs a leader for one epoch, and the
leader counts it only while the node's beats still carry that epoch. This follows CockroachDB's store
liveness, with two differences.

- **Nothing is written to disk.** A restarted node sits out the longest promise, 1 s, instead. That
  keeps beats clear of the disk, and costs a second after a restart.
- **State is sent, not events.** A replica has a *standing*, with a version, and sends it until each
  peer acknowledges that version. Resigning, releasing followers, naming an heir and proving a
  recovered replica are all just changes of standing. We first sketched separate messages for binding
  and release, and gave that up on paper: one lost release leaves a follower loyal for ever to a node
  that is alive and no longer leads.

## Raft's heartbeat is never sent

It is the one message that Raft does not check against the follower's log, and so the cause of the
panic after a lost disk. The leader sends an empty append instead, and only to a follower that lacks
something. Quorum reads ride on the guard's beats, by their order and not their times.

That removed the need for the spike's tricks:

| Need | The spike | Here |
| --- | --- | --- |
| Step down within a term | Inject check-quorum twice | Build a new `RawNode` from memory |
| A follower lost acknowledged entries | Remove and add it locally, which is unsafe with four voters | Send a snapshot that reaches as far as Raft believes it got |
| A stranded higher term | The leader re-elects itself | The stranded replica rewinds: [stranded-terms.md](stranded-terms.md) |

## Raft is told that the disk is instant

Entries go to an in-memory tail and are reported stable at once. Only the messages that claim
durability wait for the sync, the leader's own acknowledgement among them. So a leader applies and
answers once any majority has synced, even if its own disk is slow. The price is that the data can be
ahead of the log after a crash, which `replica.restoreLog` must expect, and that a follower further
behind than the tail needs a snapshot.

## A node that was asleep has not listened

When a whole machine stalls for half a second, every node wakes to find every peer silent. So the
guard has two clocks. Leases use real time. Silence is judged on *awake* time, which advances by at
most three beats a turn. It can only make a promise longer, so it is safe.

## Wrong guesses

- **That a node which hears nobody for 90 ms should send its clients away at once.** It cut the
  referee's `deaf-follower` from about 260 ms to 64 ms, measured on a busy machine. But a sudden delay
  looks the same. The lab saw 36 wrong `CLUSTERDOWN` replies at a jump to 120 ms, and the independent
  check 99 at jumps to 250 ms: a breach of promise 5. Asking that a peer in the node's own zone be
  silent too (53c6a0b) still left 27, when that link jumped as well. No silence shorter than the
  timeout can be told from delay, so the shortcut is gone, and `deaf-follower` costs one promise.
- **That the guard was right when it first passed the referee.** It passed every scenario's safety
  check on the day it was written. The simulator and the staged scripts then found over twenty bugs,
  one of which lost an acknowledged write: [bugs.md](bugs.md).
