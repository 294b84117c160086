# Backups in parallel, resumed and verified

2027-01-08. Current. A model wrote this, and no second reader has checked it.

## The problem

`backup` copied one group at a time, gave up after five seconds without a leader, and refused the directory that it had left. From a group of 5 GB,
2 TB was estimated at 2.4 to 7.4 hours, and `compare` at days. Each node's [pacer](backup-pacing.md) also began at 256 KiB/s, one after the other.

## Many groups at once

`api.EachGroup` serves both commands. One goroutine starts any group whose nodes have room, by a survey that is at most two seconds old.

| Choice | Why |
| --- | --- |
| A dispatcher, not a pool of workers with a semaphore for each node | A worker that waits for a busy node keeps idle nodes waiting, and its leader may change meanwhile. A group without a leader gives its place back. |
| Two streams from a node | They share its pacer, so more add no speed. The second sends while the first file is synced and checked. This is reasoned, not measured. |
| One comparison on a node | Its digests share the scrub's rate. Two would each take twice as long, and a view may live only six hours. So where every node holds every group, `compare` gains nothing. |
| No `--rate` by default | The nodes already give way to their requests, and no fixed figure suits both a narrow line and a wide one. |
| No more streams than `--rate` has MiB | A node breaks off a write that blocks for 30 s, as it might behind a full TCP buffer that is drained very slowly. |

## Resuming

The manifest and the groups' files have not changed. All that is new lies in `IN-PROGRESS`: a plan with the time at which the first run began, and
for each group a receipt, written once its file is synced and checked. The manifest still comes last, so no release can restore an unfinished backup.

**A resumed backup holds every write that was acknowledged before its first run began.** Each group's snapshot follows a linearizable read that came after
that time. It is that group at one moment up to the end of the last run. Writes between the runs are in some groups and not in others.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| When to resume | Only with `--resume` | Always: a nightly script that reuses a name would be told "done" of last night's data. |
| Is it the same cluster? | Each receipt has its group's birth. No leader may contradict one, and one must confirm one. Every later survey is checked too. | Names, addresses or the founding, which two runs of `init` share. The cluster ID, which level 3 lacks. |
| Is the first run dead? | `flock` on the plan; the manifest is looked for under that lock | A process ID or an age, which are guesses. |
| How much is kept | Whole groups, each read again and checked | Parts of a file: the leader would have to pin its snapshot for a command that may never return. |
| A group in dispute | It gets no receipt, and is copied again | Keeping it: `keep` may have named the other side since. |

A run that saved nothing leaves its directory empty, as before, so a script may simply repeat it.

## Verifying

`verify` reads each file once, for the manifest's SHA-256 and for the leader's chained checksums, the group's number and the order of the keys. It does
not interpret the values, so it cannot see that a leader's data was wrong, or that its level is unknown.

## Figures

An idle lab of 6 nodes had 12 groups of 3 replicas, 240 MB of random values and `--scrub-rate 32`, on a quiet machine of 32 cores. Old and new
ran alternately, each time on a fresh cluster. That cost about 3 core-hours.

| Seconds | Before (`a522531`) | After |
| --- | --- | --- |
| `backup` | 32.3, 32.0, 32.0 | 5.5, 5.5, 5.5 |
| `compare` | 21.9, 25.7, 20.3 | 11.9, 11.9, 12.6 |
| `verify`, from the page cache | | 0.07, 0.08, 0.07 |

Six nodes send, and two sets of nodes share no group, so the most that could be gained was six times and twice. The backup's 5.5 s are about what a pacer
needs to pass 40 MB as it grows from its first rate. So this shows that nodes work at once, and nothing about the top speed. Requests' latency
beside a parallel backup was not measured; each node's pacing is unchanged.

## Limits

- All data still passes through one machine. 2 TB in 15 minutes is 2.2 GB/s, or 18 Gbit/s, for its line and its disks. **That aim has not been shown.**
- Each file was read again after it was saved, which cost the disk a read for every write. It is now [checked as it arrives](real-size.md#backups).
- An election costs a group all that it had sent.
- The salvage of a copy, and the rebuild of a node, are as they were.
- Locks were tested on a local disk only. `--rate` was timed by hand: 12 MB at `--rate 2` took 5.75 s.
