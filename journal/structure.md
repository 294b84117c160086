# Parts with their own state

## The problem

The packages were well layered, but three types held nearly everything. `guard.Group` had 91 methods over one set of
fields, and `Host` and `Replica` were built the same way. Each was spread over many small files, so the files looked
tidy while any method could touch any field. Five
places judged a peer's health, each in its own way, and nothing showed which rules shared a field.

The words were private too. A reader who knew Raft had to learn beats, promises, standings, heirs, a gate and a lobby, and
`host`, `node` and `server` named nearly the same thing.

## Options

| Option | Outcome |
| --- | --- |
| A package for each part, so that the compiler keeps them apart | Taken for what has a narrow boundary: the log entry and the invariants. Within the guard it would have exported most fields, since elections, leases and trust all read the same view of the members. |
| Types within one package, each embedding only the parts below it | Taken for the guard, the core and the replica. A part cannot name what is above it, except through a pointer that is there to be seen. |
| Rewrite around events | Not tried. It would have changed the order of messages, and so lost the only cheap proof that nothing else had changed. |

## How we knew that nothing changed

The simulator writes a trace of every packet, write and reply. For each step, 90 traces from five tests were compared
with those of the parent commit, and were the same byte for byte: `bfa654d` for the guard, and `32358e6` for the core and
the replica. The mutation check names lines of source, so its edits had to move with the code; that each is
still caught shows that no rule was dropped from a path that the traces do not reach.

## A newcomer follows one write

A reader who knew Raft and Redis, and had only the tour and the glossary, followed the tour's write through the code. Every name was in the file that the tour gave.

| What was unclear | What became of it |
| --- | --- |
| The tour never showed where `MCAS` itself runs, nor the view, the draft or the state hash. | Step 6 does. |
| Nothing said what "the end of the turn" is in the code. | `Core.Flush` and `group.flush` are named. |
| Work was credited to the caller: `dispatch` for `dispatchData`, `Origin.dispatch` for `dispatchToLeader`. `connection.advance`, the `Backend`, `group.executed` and a node with no replica were skipped. | Named. |
| The diagram lacked the origin's own ack, and nothing said how an ack differs from a durable ack. | Both added. |
| *Trusted* decides a commit, and led to a chain of three more glossary entries. | One sentence in the tour says what it means. |
| Loop, durable ack, hop, batch, log's clock, meter, postponed and permit had no entry. | Added to the glossary. |
| *Permit* had three meanings. | The gateway's bound on parsers is now `beginParsing`. `connection.permits` is the plain verb, and stays. |
| *Copy* meant both a packet and a request that is in the log twice. | The tour uses it only for packets. Comments in `kv` still use both. |
| Machine, member, position, draft and ticket each have two uses, though the glossary promised one. | The glossary lists them. Renaming them would touch most files. |
| `Node.turn` called the core `h`. | Gone. |
| Five comments: "made in doubt", "all of an entry's work", "patience", an "empty draft", and `Deliver`, which said only what it ignores. | Rewritten. |

## What is still untidy

- A `group` holds a pointer to its `Core`, and through it can reach any part. The parts that it uses are few, but only a reader enforces that.
- A `Replica`'s parts share one `state`, because each must be able to step the same Raft node.

## Where the build left the first design

| First design | As built | Why |
| --- | --- | --- |
| Package `node` wires groups to links and storage, and routes requests. | A pure package, `core`, makes all of a node's decisions. `node` only gives it sockets, disks and clocks. | Forwarding is where other Raft stores went wrong, so the simulator must run it too. |
| The leader learns of a commit, applies, and replies to the origin. | **Early commit.** Replicas also tell the origin when they have synced an entry. It counts the majority, applies, and answers. | It saves two of a forwarded write's four hops. The price: a leader holds a read until its own pending writes to the same keys have committed, and a script counts as using every key of its slot. |
| A node stranded at a higher term makes the leader re-elect itself above it. | **The stranded node rewinds its term**, once the leader has committed an entry made after it saw that term. | That entry kills every vote that the node had cast, so forgetting them is safe. The leader's term and writes are not disturbed, and the same proof readmits a distrusted disk. |
| Pad some heartbeats, so that a link that drops large packets looks bad. | **Packets shrink** to what each path carries, down to 220 bytes. | Such a link stays usable, and costs no leader. See [packet size](packet-size.md). |
| The lease is checked after the value is read. | It is checked **before**, on a clock read after the request arrived. | If no other leader existed at that moment, this log holds every write answered before the read, and any later state is as good. So reads may run on the group's own goroutine, with no second trip to the loop. |
