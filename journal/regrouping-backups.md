# Backups while slots move, and into another number of groups

2027-01-08. Current. A model wrote this, and no second reader has checked it.

## The problem

Groups are copied at different moments. A slot that moves from A to B is in both files if A was copied first, and **in neither if B was**. A file may also hold a half-copied slot,
an open move and its journal. And a new cluster splits its slots by arithmetic, so it could not take files whose slots lie otherwise.

## Taking each slot once

Each file has its group's record of ownership, as of the same entry as its data. Any file whose group *served* a slot is good for it: the file follows a linearizable read that came after the
backup began, and an owner has all of its slot's earlier writes. Of several, the highest epoch wins. The manifest lists each file's slots, and is refused unless they are all there once.

| For a slot that no file has | Verdict |
| --- | --- |
| Forbid moves during a backup | It needs a lock that outlives a dead command, and hours without moves. |
| Copy the new owner again, in the place of its file | The new file may lack slots that only the old one had. Under a long rebalancing it might never end. |
| **Copy the new owner again, into a further file** | Chosen. What is covered stays covered. Files that give no slot are deleted. |
| Copy only the missing slots | It would send less. It needs a second kind of stream, for a case that is rare. |

A cluster in which nothing has moved still gets the first format, which every release reads.

## Restoring

A restore does not bring back the old layout. That would need the table of slots, the added groups and their epochs on every new node before it starts, and open moves whose two ends were copied at different
times. Instead there is one rule: the new cluster's file says how many groups there are, and each takes its slots from whichever files have them. A hot city must then be isolated again.

| What belongs to a whole group | In the new one |
| --- | --- |
| The count of keys, expiry entries | Made anew from the records, by the code that imports a moving slot. |
| The queue of deleted collections | The items of its slots, numbered anew. |
| The version | Above every source's, so no generation is used twice. Members are stored by slot, so two sources' generations cannot collide. |
| Clients' request IDs | Those of its slots, under the highest of the sources' floors. Levels 1 and 2 have no floor, so such data is raised to level 3, as its leader would do. |
| Internal request IDs, notes of removals, records of moves | Dropped. |
| The clock | The latest, after each has had its lag taken off. The plain latest was the first guess: one group that had once run a year ahead would then have expired its neighbours' keys. |
| The running hash | That of everything written, so replicas that were given anything different open a dispute. |

One limit follows from the clock. A key that had expired only by a clock that ran ahead, and was not yet swept, can be live again after a merge. [X18](bugs/X18-an-expired-key-returns-in-a-restore.md) ends that at level 5.

The pairs go through Pebble's write buffers, since expiry entries come out of order. Each file is read once for every new group on the node that has slots of it.
On two cores, 24 files with 116 MB of 4 KB values went into one group in 1.0 s. A third of them went into 16 of 48 groups in 0.5 s. Nothing larger was timed.
