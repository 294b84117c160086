# Commands across slots borrow their keys

## The problem

The main job stopped at the hash tag. An airport trip, a border, or a city too large for one group got `CROSSSLOT`. The
substitute of three steps in the application stranded seven drivers when its matcher was killed.

## Options

Only the last was built. A study compared them by argument, and timed the last two in the simulator with ordinary writes as stand-ins.

| Option | Verdict |
| --- | --- |
| One sequencer orders everything, as in FoundationDB | It puts a master on the request path. |
| Timestamps order versions, as in Spanner | It trusts clocks, and needs old versions. We took only its rule that the older transaction wins. |
| Conflicts are refused, as in DynamoDB | A hot key's contenders can starve. |
| All slots vote at once, as in Sinfonia or CockroachDB's parallel commits | One round and not two: 3.7 ms against 6.9 with 1 ms between zones. But no single log knows the result, so `ONCE` is no longer one lookup. It holds every key, and each command needs code for voting. |
| **The other slots lend their keys to the first key's slot** | Two rounds. One entry is the commit and the record of the ID, and every command runs unchanged. |

The protocol and its argument are in `internal/loan/doc.go`.

## Where the build left the study

| The study | What was built, and why |
| --- | --- |
| Stamps on every step, for backups | None. A backup is [a cut in real time](one-cut.md), which keeps any chain of steps. For a rewind, a step names the entries that it follows from, in about 7 bytes each (`kv/follows.go`). |
| The deal's ID is the ID of its Run | It is an argument, and only Cancel records it. An origin that is outside the group may have to date a request anew, which would have renamed the deal. |
| `CROSSSLOT` until every group is at level 6 | A node probes each home's group once, with a read. A lender that is lower refuses by itself, but a lower home could never answer a Cancel. The same probe looks up a client's ID when a lender's disks are full. |
| The home's leader and the lender's have different duties | Both do the same: Cancel, then Return to every lender that changes, then Forget. |
| An outcome lists all lenders | It has only the changed keys. For any other lender, void means the same. |
| `SCAN` and `DBSIZE` wait for older loans, as does `FLUSHALL` | The reads do, once. `FLUSHALL` needs a moment with no loan, so it holds back younger Lends as any waiter does. |
| A lender checks `WATCH` | Not built. The session ties a watch, its notes and its redirects to one slot. That slot becomes the home. |
| Every lent value counts against the limit | `DEL`, `MSET` and the like borrow no value, so they work on keys of any size and kind. |

A copy's TTL travels as the time left [at the Lend](bugs/H1105-a-lent-keys-ttl-stands-still.md), since each group has its own TTL clock. If the command leaves it alone, the lender keeps its own deadline.
Otherwise a counter that was lent without a break would never expire.

## Wrong guesses

- `MGET`'s first round was a batch of `WATCH` and `MGET`. A batch takes no `WATCH`, so every `MGET` silently fell back to a deal, and all
  the simulator's checks passed. Only a test that names the steps showed it.
- The steps that end a loan first passed the origin's gate like any write. A crowd that waits for the loan can fill that gate. They now skip it, and so does Run.
- Every request for a stuck key waited its two seconds. On a hot key those would fill the gate for the group's other keys. Once a loan is older than any wait, its requests are refused at once.
- A second model, as tester, found that the sweep [told of a lent key's expiry](bugs/N810-a-lent-key-is-told-to-have-expired.md), and that [a move's probe could wait for a Return that it held back](bugs/M811-a-probe-waits-for-the-return-that-it-holds.md).
  The simulator's checks had passed both: they have no subscriber, and bound no wait below three seconds.

## Tests

- `TestLoansAmongFaults` runs all the simulator's faults, with moves, an upgrade and a cut twice a second, and strikes origins and leaders among the steps. Porcupine judges sets of three keys in different
  groups, and a bank's total must hold in every `MGET` and every cut. In 330 cases it judged 78,129 answers and 2,076 cuts, of which 313 held half a transfer until they were settled.
  `TestLoansAmongDisputes` runs the same clients while leaders' data differs.
- `TestDealsAgreeWithOneSlot` compares about 8,000 deals, with transactions, scripts and TTLs, with the same requests in one slot.
- The study's Spin model is in `test/model/loans`, without its stamps. All 32 planted bugs are caught.

## Measured

In the simulator, through a member that leads neither group, these are the median waits of an assignment in milliseconds.

| Delay each way | One slot | Two groups |
| --- | --- | --- |
| 1 | 4.1 | 7.9 |
| 10 | 30.9 | 61.9 |
| 290 | 871 | 1,742 |

With 24 clients on two hot keys, crossing each other without a break, each of the 15 that ran deals finished 27 or 28 times in five seconds. The slowest took 280 ms.

On real processes, `bench/crossing.sh` sends only assignments to five nodes, with 1 ms between zones. These ran on 32 cores whose host withheld 78 to 866
core-seconds a run, so **only the first of the three runs means much.** The aims were 2.2 times the wait, and 3.2 times the CPU.

| Assignments a second | | One slot | Two groups |
| --- | --- | --- | --- |
| 1,000 | Median, ms | 4.5, 14.3, 14.3 | 9.4, 19.3, 16.2 |
| 20,000, on 600 connections | Median, ms | 7.1, 31, 10.8 | **28.5**, and two runs that failed requests |
| | CPU, µs | 292, 172, 218 | 449, 352, 253 |

At 20,000 a second the wait is four times as long. We did not find out how much of that is the load's 600 connections, which carry one request each.

Those figures of CPU include the nodes' idle cost, which flatters the ratio. So the nodes also ran flat out, on three cores of a busy machine, with 1,500 requests in flight. The builds took turns.

| CPU, µs | One slot | Two groups | Ratio |
| --- | --- | --- | --- |
| Before loans | 100, 100, 91 | | |
| As first built | 106, 88, 77 | 395, 311, 342 | **3.7, 3.5, 4.4** |
| With no ID for Return and Forget, and fewer allocations | 103, 94, 70 | 279, 287, 284 | 2.7, 3.1, **4.1** |

An earlier series, on a still busier machine, showed no gain from that change, and ratios of 4.3, 3.9 and 3.3. **The aim for CPU is not shown to be met.** The profile is flat. A deal is three entries
and three ID records, and it sets and deletes two rows, against one entry and one record. A Run under `ONCE` might do without its own ID.

**`full-rate-gray-crossing` has no valid run.** In those same three runs it failed requests, and so did `full-rate-gray` on the build before loans: 65,751 against 15,735 in the least starved pair. No answer was wrong.

## After 0.5.0

Testers, which were models, found no fault in the commit. They found eleven where a deal meets code that assumes one step or one clock, and `internal/loan/doc.go` now lists those places.
Each bug's file has its options. Three decisions differ from what the review of the design proposed:

- [A Return still needs a permit](bugs/H1100-a-return-that-never-fits.md), and only its limit is lifted. [One class of request](bugs/H1101-limits-refuse-the-end-of-a-loan.md) passes the other limits.
- [The lender keeps its own reading of the Lend](bugs/H1105-a-lent-keys-ttl-stands-still.md), so no home converts anything. [Only constant TTLs](bugs/H1120-a-computed-ttl-ends-early.md) count from it.
- [A page of `SCAN` lists a lent key that was live](bugs/H1108-scan-misses-a-renewed-key.md), and does not wait for it.

These are the four steps of an `MSET` on one machine in memory, in microseconds, in turn with `b000eee8` on a busy host. They include all other changes to `kv` up to then.

| Keys lent | Before | After |
| --- | --- | --- |
| 1 | 15.6, 15.1, 16.4 | 15.8, 16.5, 16.6 |
| 64 | 348, 333, 402 | 370, 345, 471 |

## Open

- A collection in another slot that outgrows one record makes its transaction fail. Lending members would need a limit that clients can foresee.
- A key outside the home is [notified](../docs/commands.md#publish-and-subscribe) as `set` or `del`, whatever the command was.
- The slow log has no breakdown for these commands, and `holdfast status` does not name their keys among the hot ones.
- Voting would halve the wait, if that ever matters more than one commit point.
