# An outside test of level 4

A model that wrote none of the code tried to break what is new since `3f89889`, on real processes, as users and operators would.
It saw **no lost write, no stale read, no key that expired early, no crash and no dispute**. [The finds](#finds) are late answers, needless errors and one way to lose a popped element.

Each cluster shared two cores with its clients, on a busy machine, so the loads were light: some hundreds of requests a second. The commits moved during the test, and each run names its own.

## The promises

| | Promise | Source | Result |
| --- | --- | --- | --- |
| 1 | An acknowledged write is never lost, and a refused one is never applied | guarantees 1 and 4 | held |
| 2 | Scripts, collections and transactions are linearizable, also on keys that a script does not name | guarantees 2; scripts | held |
| 3 | A write under `ONCE` runs once, and a repeat gets the first reply through any node, by `EVAL` or `EVALSHA` | guarantees 3; scripts | held, but for find 3 |
| 4 | A script whose reply is an error changes nothing | scripts | held |
| 5 | A pipeline keeps its order in a slot, nothing overtakes a refusal, and `WATCH` sees every change | clients; commands | held |
| 6 | No key expires early or comes back, and no lock has two holders, while a minority of clocks is wrong | guarantees, "Expiry" | held |
| 7 | A running node answers in 3 s, apart from the wait of a blocking command | guarantees 4 | find 1 |
| 8 | A connected majority commits every write, and keeps its leader | guarantees 5 | finds 2 and 8 |
| 9 | Costly or runaway work gets an error, and costs no crash, election or unbounded memory | scripts, "Limits"; commands, "Work" | held |
| 10 | Replies are those of Redis 7.0, in both protocols, except as stated | commands; collections; blocking | held, but for the trifles below |
| 11 | No element goes to two clients, a closed connection pops nothing, and a follower of a stream gets each entry once and in order | blocking | find 4 |
| 12 | A user without a right cannot get it through a script, a transaction or a wait | scripts, "Users"; runbook | held |
| 13 | A cluster rolls from `3f89889` and back under load, `finalize` can be interrupted, and older directories open whole | upgrades | held |
| 14 | A backup has every write acknowledged before it began, and restores | runbook | held |
| 15 | No order to `keep` overrules one that said "done" | runbook | held |
| 16 | A salvaged collection reports what it lacks, and can be deleted | collections | held |
| 17 | `replace`, `vouch`, a change of key, reboots and a former member's old disk cost no answer | guarantees 6 | held |
| 18 | A stalled log, a moved port or a half-written cluster file stops nothing | [sick-hosts](sick-hosts.md) | held |
| 19 | Deletions go on when the disk is full, and the space comes back | guarantees, "Disks" | find 6 |
| 20 | No message comes twice, out of order, before its connection's earlier write, or after a refusal | messages | held |

## How the record was checked

A general search for a linearization is too slow for sorted sets of thousands of members. So the writes record their own order. Each transaction or script also appends its number to a ledger in its slot.
Afterwards the checker replays them on `redis-server` in the ledger's order. Every reply must be the same, and so must the final data. The order must agree with real time, a refused write must be absent, and none may come twice.
Each read must match a state between its request and its reply. Commands that are sent bare cannot append, so they have slots with one writer each.

Beside that, 48 to 102 clients in all set lives and watch them end, take a lock, push and pop unique elements, wait on queues, follow streams and subscribe. They use RESP2 and RESP3, and change nodes every 60 requests or so.
Every run ends with `holdfast compare` and `doctor`.

As a control, the checker was pointed at two unrelated Redis servers as if they were one cluster. It reported lost writes, stale reads, early expiry and two holders of the lock.

## What was run

| Faults | Cluster | Commit | Seeds |
| --- | --- | --- | --- |
| None | 5 nodes | `f21f12e` | 1 |
| All | 5 nodes; 7 nodes | `f21f12e` | 2; 4 |
| All, with `--lease-reads`; with no relay | 5 nodes | `ccf9ffc`; `4a282f6` | 7; 8 |
| Delays to and from the leader, kills and cuts | 5 nodes | `ccf9ffc` | 5 |
| Bad links that leave a majority; 280 ms each way. No error and no election | 5 nodes | `f21f12e`; `ccf9ffc` | 3; 6 |
| All, with blocking commands | 7 nodes; 5 nodes | `f2484c8` | 41; 43 |
| Bad links, with blocking commands. No election | 7 nodes | `f2484c8`, `49c672f` | 42 |
| All, with subscribers too | 7 nodes | `6886d64` | 52 |
| Bad links; 200 ms each way, with subscribers. No election and no lost message | 7 nodes | `6b88803`, `6886d64` | 51; 53 |
| A roll from `3f89889`, back, and on again, among kills, pauses and wipes; a kill during `finalize`; backups at both levels, restored | 5 nodes | `8669705` | 11, 12 |
| The same, with blocking commands and subscribers | 5 nodes | `6886d64` | 13 |
| All, with every kind of client, after the last fix that was checked | 5 nodes | `d4ae75d` | 61 |
| A start on the directories of `f3c4fdb`; of `a71f69c`, among kills | 5 nodes | `4a282f6` | 31; 32 |
| `replace` among kills, changes of key and ports, reboots, `vouch`, a former member's old disk | 8 nodes | `5e805be` | 21 |

All 22 runs that reached a verdict passed. In all, 250,429 writes were replayed and 148,121 reads matched. There were also 9,057 lives, 3,961 holds of the lock, 74,732 pushes and pops,
13,636 blocking pops, 12,525 entries followed and 62,888 messages delivered. `ONCE` settled 900 writes that were in doubt. Forty messages were lost, all in runs that killed nodes.
No answer came after 3 s, but from a node that was paused.

The faults of "all" are kills of one, three or all nodes, pauses, stops, cuts both ways and one way, 30% loss, delays of up to 280 ms, wiped and rolled-back disks, power cuts that tear writes, stalled and full disks, and clocks that jump by up to an hour.

| Other checks | Commit | Size |
| --- | --- | --- |
| Odd and boundary arguments beside Redis, bare and through scripts | `f21f12e` | 41,286 commands, seed 1 |
| Large collections beside Redis, with scripts that are undone; after `DEL` all the space came back | `8669705`, `4a282f6` | 18,111 requests, seeds 3 and 4 |
| Pipelines of `MULTI`, `WATCH`, `HELLO`, `RESET` and `SCRIPT`, cut at random bytes, beside Redis | `5e805be` | 13,121 commands, seed 1 |
| Blocking commands beside Redis | `f2484c8` | about 60 cases |
| Subscriptions among other commands, beside Redis. One differed: a message had not come 80 ms later, at idle priority | `6b88803` | 75 pipelines |
| Runaway scripts and commands, one at a time; the worst took 171 ms of a processor | `f21f12e` | about 170 |
| Floods of them, on three nodes: no election, and at most 700 MB a node | `bc3cbc4` | 19 kinds, 6 s each |
| Crowds of waiters: no election | `49c672f` | 9,000 at once; 119,219 timeouts of 10 ms |
| Rival orders to `keep`, among kills and pauses, with a writer | `ccf9ffc` | seeds 10 to 19 |
| The reproductions of the operators' bugs of `3f89889`: none shows | `f21f12e`; `d4ae75d` | 17 runs; the worst 7 again |

## Finds

None can show on `3f89889`, which lacks these commands.

| | What happens | State |
| --- | --- | --- |
| 1 | Compiling had no bound. 100 clients that each sent three different scripts of 15 KB were answered after 5.1 s, and 1,500 `SCRIPT LOAD`s after 7.5 s. | Fixed in `5566a79`. Checked: 1.8 s and 0.7 s. |
| 2 | With no fault, on links of 100 ms, 38 of 225 `ONCE BLPOP`s got `UNKNOWN`. So did 61 of 245 `ONCE EVALSHA`s that were due `NOSCRIPT`. At 10 ms none did. | Fixed, as [A22](bugs/A22-unknown-for-an-unrecorded-reply.md). Checked at `d4ae75d`: none of 323. |
| 3 | A retry of `ONCE BLPOP`, at the node where its first copy still waited, went on waiting after that copy had taken the element. | Fixed, as [A21](bugs/A21-retry-waits-beside-its-element.md). Checked. |
| 4 | A client that closes with 200 KB pipelined behind its `BLPOP` still pops, and the element is lost. With 100 KB it does not. | Fixed later, as [A30](bugs/A30-pop-for-a-client-behind-a-full-socket.md). |
| 5 | A waiter behind a `BLMOVE` that fails is not woken, and waits up to 1.4 s for the poll. | Not fixed. [blocking.md](../docs/commands.md#blocking-commands) states it. |
| 6 | `LTRIM` of a list of 109 MB to 1,000 elements freed 0.3 MB, and 33 MB was left after 5,000 more writes. On a full disk, `XTRIM` to five entries freed 24 of 348 MB. | Not fixed. The guarantees and the runbook now state it. |
| 7 | `math.random` gave the same numbers to read-only scripts within one millisecond. | Fixed. Checked. |
| 8 | On links of 200 ms, a pipeline of `SET`, `PUBLISH`, `SET`, `PUBLISH` can get `TRYAGAIN`, since each message waits for the writes before it. | Not fixed. [messages.md](../docs/commands.md#publish-and-subscribe) now states it. |

Trifles, left as they are: `salvage` gives the slot of a lost page and not its key. `keep` exits with 0 and "nothing to do" after the other side was kept, unless it is given `--dispute`.
A blocking command at a node that has lost its majority may time out with a null, which is true only of the moment when it began. A new command that is refused before `finalize` uses up its `ONCE` ID.
Under Lua's `setresp(3)`, `XREAD` lists streams in another order than Redis, and a few errors for absurd arguments are worded differently.

## Wrong guesses

- A backup of 9 MB took 70 s under load. That is its pacer's floor of 128 KiB a second, on starved cores.
- A capped list that is filled in batches and then trimmed looked sure to grow without end. It does not.
- The first check of `keep` took "nothing to do" for "done", and blamed seven right runs. It was corrected and run on new seeds.
- One comparison of large collections stopped at an `UNKNOWN`, just after a restart, on cores at idle priority. The same seed did not show it again.
- The first roll with blocking commands (`0eb910d`, seed 13) gave no verdict, because the clients never ended. They kept an ID whose first reply was the refusal of level 3, which is the likely cause. With a new ID after each such refusal, the same seed passed at `6886d64`.
- The reproduction of O6 could no longer be staged at `d4ae75d`. It cut a node off by giving it another port, and peers now [follow such a move](sick-hosts.md).
  With another loopback address instead, it shows the loss on `3f89889` and not on `d4ae75d`. No second reader has checked that change.

## Not tried

- More than eight nodes, several machines, TLS, or heavy load together with faults.
- Clocks that stop with a paused machine (K26), since the lab cannot stage that. Nor a majority of wrong clocks.
- The losing schedules of K9, `--census-skips-one`, and `vouch` on a disk that it should refuse.
- Name servers, NAT and new IP addresses. Stock client libraries, job queues and slow subscribers.
- Whether `$` ever skips an entry. A first, loose check flagged two reads in one run with pauses, and could not tell them from late acknowledgements. A stricter one flagged none outside a pause in later runs.
- The older promise check, of 85 schedules, which needs six cores.
