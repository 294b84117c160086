# Finding a slot that has moved

Until level 4 a slot's group was arithmetic. Now each group's data says which slots it serves, and every other part of the program has to cope with being wrong about that.
No client may notice: nodes forward, so none is sent `MOVED`, and a stale slot map costs one hop.

## The table is a hint

A *claim* is a run of slots, a group and an epoch. Only committed claims exist, and for each slot the higher epoch wins. So a node's table is the merge of whatever it has heard, in any order.

| Where a claim comes from | What it gains by itself |
| --- | --- |
| The node's own replicas | The table can be rebuilt when every node has lost it. |
| The answer of a group that was asked in vain | Requests arrive with no other source. |
| The source's leader, which tells its contacts. Beyond 32 nodes they pass it on. | Blocked readers and slot maps follow at once. That is about 2 N log N small messages for a move, and no session beyond the contacts. |
| A digest, when two nodes meet or gossip | A node that was away catches up, even if the old group has since been removed. Nothing is sent until a slot has moved. |
| The file `CLUSTER` | A restart costs no hops, and the operator's commands get the table with the nodes. |

**The catalog lost.** Recording each move there would make a move wait for a third group, and the table would still be a hint, since the write cannot be atomic with the release.

## Requests

An origin looks up the group for each attempt, and never changes a request's ID. Its open attempts stay open, so a write that may be at the old group is still `UNKNOWN` if all else fails.

- **Pipelines needed nothing.** A session has one call under way for each *slot*, and no command, transaction or script spans slots. So no request's keys can come to be in two groups.
- **The pause.** Between the release and the adoption the target refuses, and each refusal of a write is a logged entry. If every held request asked again, a hot slot would load the target just when it must commit the last parcel. So one *probe* asks for the slot, after 2 ms or a quarter of its age.
- Holding requests at the target's leader would save up to that quarter. It would need a queue, a bound and a deadline there, and the origin has all three.
- **Wrong guess: a request's group is only used to send it.** The window of large requests counts bytes by group. One that followed its slot was taken off the wrong share, and 1 MiB of those would have shut the old group to large writes for good.

## Commands about all keys

`SCAN`'s cursor was already a slot and a hash. A step now goes by that slot like any request, and the group stops at the first slot that it does not serve. `KEYS` and `RANDOMKEY` are made of such steps.

`DBSIZE` and `FLUSHALL` cannot work so, because a group counts its keys as a whole. Each reply carries the group's claims instead, and the session checks that they cover each slot once. `DBSIZE` simply starts again if not.

| For a `FLUSHALL` that met a slot twice or never | Verdict |
| --- | --- |
| Flush again | A key that was seen to be gone, and was set again, would vanish a second time within one command. |
| Flush only the missed slots | It needs a count of keys for each slot, which every write would pay for. |
| First tell every group to release nothing for three seconds | It needs a timer in the replicated data, and doubles the cost of every flush. |
| Answer `UNKNOWN`, as for any partial flush | **Chosen.** It is the one error that a move can cause. With slots moving all the time, the simulator gave it to 40 of 1,392 flushes. |

## Blocked readers and subscribers

The new group has no notes of who waits, so a node repeats its looks when a slot's epoch changes. Without that a reader waits up to a second.

A message's mark was its leader's term and a count. A subscriber that came from a group in term 9 to one in term 2 would have heard nothing more. Marks now begin with the slot's epoch.

Messages are only in the old leader's memory, and do not travel. That leader still gives out what it has, and for a second after a move a node looks there first.
The first test moved a slot back within that second, and lost a message: the look at the "former" group got newer messages, and so passed over the last one of the group in between.
Closing that needs a look for each epoch. It is left, as one more way in which a message may be lost.

## What is left

- A replica whose data has silently diverged could release a slot that its group does not, and its node would spread that claim. Requests for the slot would then wait in vain until it next moves. No answer would be wrong.
- The Go client refreshes its slot map every five seconds, and pays a hop until then.
