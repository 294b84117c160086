# Who is at the other end of a link

## The problem

A review of `a71f69c` staged two failures on real processes. In both, every node held the right key.

- A cluster was restored under its old key while one old node still ran. Messages between replicas named their founding, but lists of
  members did not. The old node's list had the higher index, so restored nodes stopped their replicas as removed, and stayed so.
- Two cluster files gave one position to different machines. The handshake compared only the names of its two ends, so each machine was
  counted by some of the voters, and a write was lost.

From level 2, each side of a handshake states its founding and a digest of its roster (`link/identity.go`). That adds about 13 to 19 bytes to
a hello and a welcome, and nothing to any other packet. A refused caller is still answered, so that both ends can say why.

## Which names to compare

| Option | Verdict |
| --- | --- |
| The whole roster | A new file reaches the nodes one at a time, so adding a node would split the cluster. |
| The prefix that both files have | Two operators who each append a node would split it. A directory refuses any file that contradicts the names it has recorded, so the way out would be to empty one side's disks, which may be a majority of some group. |
| The prefix up to the highest ID that either end uses | **Chosen.** A difference costs nothing until it could matter. The new machine uses its own ID, so it is refused from the start, and `replace` already waits for all files to agree. |

The hello covers the caller's IDs. The callee may have too few names to check that, so the welcome covers what both can name, and the caller always checks.
A node claims the names that its directory has recorded, if its file is shorter. When the roster or the highest ID changes, sessions are
replaced as after a change of key, and stay in use meanwhile. Ending them would have cost every link a round trip at each reload.

## A node that starts empty

It has no founding, so both sides accept it. It must not carry lists from one to the other, nor be tied to a stray.

| Option | Verdict |
| --- | --- |
| Take the founding of the first peer | A stray that calls first captures it. |
| Follow one for now, and switch | Lists that it believed meanwhile may be on its disk, as records of removal. |
| Believe nobody until there is evidence that a stray cannot give | **Chosen.** The evidence is a peer in a group with a leader. If there is no leader, it is that every node has been met and none names a second founding; such a node could not vote before a census in any case. |

The founding is on disk before the node's next write to its log. Taking it ends all the node's sessions, so no peer hears it under its old claim.

## Level 1

The old handshake names nothing, so the founding stays in the messages between replicas, and both sources feed one decision (`core/founding.go`).
Once a peer has named another founding, nothing from it is heard. A peer that shares no group with a node never names one. Ignoring all such peers' lists would
keep a removed replica, or a spare node, uninformed during every upgrade. So they are ignored only where a predecessor is likely: in a cluster that was restored, or founded above level 1.

## What is left

- The old program compares only the two ends' names. An empty node that hears an old program's stray before any other node may believe it.
- Two clusters have one founding if both were made by `init` at one level, or restored from one backup. Nodes are prepared one by one, with nothing else in common. A new key tells them apart.
- A node whose file and directory both lack a position talks to both sides of a conflict over it.
- Addresses are not compared, since they change one file at a time. Two running machines with one *name* are not told apart.

## What was run

Both reproductions hold. `test/operations/identity_test.go` stages them, once with the oldest release as the stray. The scripts `founding_*` cover the empty node. My first
script for an empty node with no leader used two voters, and failed: one voter with data is not a majority of two, so that group rightly waits.
