# Knowing that a key is new

A model wrote this, and no second reader has checked it.

## The problem

Every new trip is a new key, and each replica must first find that it is absent. A small group [has all its rows in memory](rows.md), but a large one asked Pebble. New keys peaked at 14,000 a second against an aim of 20,000, and had never been profiled.

In a profile of `bench/cold.sh LAB 1 new`, those lookups took 42% of the nodes' processor time, and flushes and compactions 12%. For each one Pebble builds an iterator over every level, 13 to 22 of them, and opens a table in each to ask its filter.
Each filter was wrong about one key in 100, so more than one new key in ten also read the disk. That kept the rehearsals of all writes going. In a bulk load it was worse, since a wide request's read-ahead left no row, and the key was looked up again.

## Options

| Option | Verdict |
| --- | --- |
| Keep an iterator open between lookups | It shows an old state, and random keys fall in other tables anyway. Not built. |
| Fewer levels, by compacting the top one sooner | It trades lookups for compactions, which are the other large cost. Not built. |
| One filter of all a group's keys | It must be built by reading 17 GB after each restart, or be a new format. Not built. |
| Copy the tables' filters, and trust the rows for all that is not yet flushed | Cold reads can evict a row long before its flush, and then the copy is of no use. Not built. |
| **Copy the tables' filters, and note the keys written since in a filter of our own** | Chosen. It depends on no row, and changes no format. |

## Why an old copy is enough

To renew the copy, the store begins a new set of recent keys, has Pebble flush, lists the tables, reads the filters that it lacks, and only then forgets the older sets. A batch's keys are noted after Pebble has them, and before their rows may go.
So a key that exists has a row, or is in a set, or was in a listed table. Compactions move keys and never add one, so they need not be followed, and the copy pins no file. It is renewed after 262,144 keys.

Only a snapshot adds keys in another way, and a group's copy is dropped along with its rows. A table whose filter could not be read, or does not fit, may hold anything. Request IDs are left out, since `kv` already knows that they are new.
Nothing is allocated until Pebble has answered "absent" 256 times for a group. Five mutants remove these rules, and each is caught.

Pebble has no call that returns a filter. It does show it to the policy that is to search it, so the store opens the table with a policy that copies it. The upper levels now have 18 bits a key, since they hold few keys and are most of the tables asked.

## What it gains

New keys a second at 0.54 GB, with three nodes and the load on two cores of a busy machine. The builds took turns on the same stored data.

| `7f1ec8e1` | With the copy of the filters | Also with [large writes and larger tables](real-size.md#storing-does-not-stall) |
| --- | --- | --- |
| 6,213; 6,543; 4,751 | 7,663; 8,537; 10,713 | 7,966; 8,965; 9,102 |

The second step is within the noise here, since the lab's files are in memory.

On 32 cores, with all of this round's changes to storage and to cold reads, against `7f1ec8e1`. They took turns on the same stored data, whose larger filters also help the old build.

| Requests a second | Before | After |
| --- | --- | --- |
| New keys, 0.54 GB | 12,184; 11,815; 12,812 | 25,291; 24,302; 23,255 |
| New keys, 5.4 GB | 19,561; 18,384; 20,156 | 29,621; 29,295; 30,387 |
| Half cold, 0.54 GB | 17,090; 16,024; 18,353 | 22,382; 22,263; 19,420 |
| Half cold, 5.4 GB | 22,848; 21,432; 24,598 | 29,209; 28,304; 27,720 |
| New keys, 17 GB, on separate machines, one run, without the changes to cold reads | 23,006 | 30,558 |

A new key takes 72 to 82 µs on each replica at 0.54 GB, where it took 180 to 194. Asking the copy took about 2 µs in a profile.

## Limits

- At 17 GB, flushes and compactions are now the largest cost, at about 45% of the leader's time. Pebble can keep large values out of its tables, but that is a new format. Blocks of 16 KiB were not tried either.
- A key that exists still pays for Pebble's iterator, and now also for the copy.
- The copy has no checksum in memory, like Pebble's own cached filters, but it lives longer. A flipped bit can hide a key on one replica: see [S8](bugs/S8-flipped-bit-in-memory-is-served.md).
- If the filters do not all fit, groups with low numbers get the memory.
