# Request IDs share rows

## The problem

Every write stored [its request ID](request-ids.md) as a row of its own, on five replicas. So half of all rows were IDs. Each was indexed in memory, sorted, put in Pebble's skip list, flushed and compacted, and hardly any was ever read.
A study's prototype appended IDs to buckets by date, below the state machine, and gained 12% of a write. But each replica cut its pages where its own batches ended, so digests differed, and after a restart 144 of 815 retries ran again.

## Options

Only the last was built. The others were thought through.

| Option | Why it lost |
| --- | --- |
| Pages inside `storage`, with the same rows seen from above | Snapshots, digests, backups, the scrub and salvage all read Pebble directly, and the simulator would run none of it. |
| One list in order of arrival | A lookup must search every page that a late ID may be in. |
| All pages of a date in one list, as in the prototype | A busy group's lookup reads 300 KB, and a client that gives all its IDs one date makes it unbounded. |
| Read, extend and write a page for each write, with no state | Each write would copy, checksum and hash a whole page, and its row would move every few writes. |
| Sort a second's IDs once it has passed | Until then they must be stored some other way, and a batch is about that long. |
| **A tree of pages by date, whose recent part is in memory** | Chosen. |

## The design

- **An ID goes into the shallowest page of its date that is not full.** Pages span 256, 16 and 1 ms, and are full at 8 KiB, or about 300 IDs. So the depth follows the rate with no state, and a lookup reads three pages at most.
- **Whatever does not fit gets a row, as before:** an ID more than 4 s from the log's clock, a reply of over 247 bytes, those beyond about 900 in one millisecond, and the round of a blocking command, which changes. So do the IDs of level 5, and the raise converts nothing.
- **Pages within 4 s of the clock are open.** All of them are in memory, and `Open` reads them back. Storing an ID then needs no read, so it cannot fail or wait.
- **The layer is under the state hash and the journal of a move,** which still see one row for each ID. Only the first pass of a move and a restore into other groups meet pages, and they send the IDs one by one.
- **A page is stored under its last date,** so the one range delete takes it only when all of it is old. A sweep rules out all the dates of a page that it deletes.
- **The state is saved once for each batch.** It had been saved after every step, which would have written an open page each time. That also spares each step two rows.
- **An open page has a running checksum,** since a dirty row has one.

## What it gains

Five nodes of one group took only writes, with the build before and the build after running at the same moment on three shared cores of an AMD EPYC. The host stole no time.

| | Before | After |
| --- | --- | --- |
| Processor µs a write, over all nodes | 119, 119, 143 | 110, 114, 134 |
| Of the last: rows, batches, flushes and compactions | 24.8 | 16.7 |
| KB allocated | 13.9, 13.2, 15.3 | 12.1, 11.9, 12.4 |
| Rows for 20,000 IDs in two seconds | 20,000 | under 200 |

That is 0.93 to 0.96, and less than the prototype's 0.88. These cores were so crowded that waking and the kernel took a larger share than in its runs. [cheap-apply](cheap-apply.md) has one replica's part by itself.

## What it costs

- A new ID that is over 4 s old takes three or four reads of the store, and not one. Neighbours share the pages, so most find them in memory. With half of all IDs 5 s late, a replica spent 5.8, 6.0 and 7.5 µs on a write, against 4.9, 4.9 and 5.5 at level 5.
- A salvage that must skip a damaged page loses up to about 300 IDs, and not one. It names their dates.
- A group holds 27 bytes of memory for each write of the last 4 s.

## Wrong guesses

- **That a table's span could simply end with its last page.** After a jump of the clocks the sweep then ruled out 256 ms that no ID had used, and an old test of the lag failed. The span stays exact, and only the range of keys is widened.
- **That a lookup could stop at the first page with room.** A salvage may have lost a full page, which would hide all those under it.
- **That every reader of the simulator's stores had been found.** Its snapshots catch up from the live store, which no longer had the state, and 242 cases of the screen failed. A real snapshot follows the batches.
- **That a sweep never meets an open page.** It does when the floor is near the clock. The mutant of that rule survived the first tests.

## How it was checked

`TestPagesOfIDsDependOnlyOnTheLog` has one replica that never saves and one that restarts at random, through a raise and sweeps, and compares them byte for byte. Others cover moves there and back, restores, a lost page and a flipped bit.
`TestCrowdsOfRequestIDs` does the like in the simulator, whose replicas now save only when they flush. `TestCrowdsOfRequestIDsOutlastRestartsAndARestore` kills, stops and restores real nodes. Fifteen mutants are each caught.
