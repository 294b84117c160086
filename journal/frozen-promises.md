# The frozen list of 80 promises, and its runs up to level 3

This was the page of promises until 2027-01-08, and describes `test/promises` as it was then. [The present page](../docs/promises.md) has the last check.

This page lists the 80 promises that the project's requirements and its documents made at `f3c4fdb`. A model that had written none of the code drew it up, and **it is frozen**:
no row is reworded to fit a bug or a fix. Each broken promise is a bug. Names such as P1 are those of [journal/bugs](bugs), where P3, P5 and P10 are in the files of L1, L4 and L5.
The list has no row for what came later, such as sorted sets, scripts, blocking commands and `keep`. [An outside test of level 4](outside-test-of-level-4.md) covers those.

Two programs check them. Both run every node as its own process, record what clients send and get back while nodes and links fail, and then judge that record.
[test/promises](#the-check-in-this-repository) is in this repository. `.ci/run` runs each kind of its schedules in one layout, and `.ci/run full` runs them all. The *independent check* began as a copy of it, and is kept outside, so that no change here can weaken it.
It has 85 schedules, and needs root, since it also cuts the power of real file systems. Those of its schedules that found a lost write have been carried into `test/promises`.

## Runs of the independent check

A promise is *undecided* if a schedule did not bring about its fault or reach its end, or if a limit on time was missed while the machine stalled. An undecided promise has not held. Seven promises have no check.

| Program | Seed | Held | Broken | Undecided | Lost writes and wrong answers |
| --- | --- | --- | --- | --- | --- |
| `f3c4fdb` | 8202, with parts on 8101, 8303 and 8701 | 63 | 10, 12, 14, 16, 20, 29, 35, 50, 78, 79 | None | Two lost writes, P1 and P2 |
| `d83d34c` | 974450 | 62 | 10, 14, 20, 29, 50, 52 | 1, 7, 8, 25, 36 | None |
| `3f89889`, the last release | 500291320 | 62 | 10, 14, 20, 29, 50, 52 | 1, 7, 8, 25, 36 | None |

The column "Last run" below is of `3f89889`, and not of this program. [The journal](promise-check.md) has the runs between the first two.

The run of `d83d34c` had six cores of a busy machine. For about half of its first eleven minutes, simulator tests ran on one of them at idle priority. It came before `49d7ae4`, `343e25d` and `7a9c9f4`.
Of the 85 schedules 79 held, and none was run again. These did not hold:

| Schedule | What happened | Rows |
| --- | --- | --- |
| `power-sealed` | After a power cut of all five, three nodes wait for the other two. That is the price of P1's fix: a seal on a lasting volume no longer vouches. The schedule stops there, which leaves five rows undecided | 52, 50; undecided 1, 7, 8, 25, 36 |
| `absence-race` | The returning node was not level in 40 s (P7), and answers took up to 5.0 s (P8). Twice that node gave no support for 400 ms while the majority needed it, and each time both leaders resigned. The earlier runs record no such resignation. Why the node fell silent was not found; it runs under the race detector | 14, 29, 50 |
| `absence-slow` | The node was level in 14 s, and writes failed meanwhile (P7). Answers took up to 3.2 s (P8) | 14, 29 |
| `ref-wander-120` | 1.1% of requests failed (P4) | 10 |
| `ref-crossing-clients` | 21% of requests failed, and a group froze for 16 s (P5) | 20 |
| `majority-many-relay` | Two writes of 3,782 ended as `UNKNOWN`. Their leader was outside the majority. It stayed for 2 s on links that were cut, lost 80% or took over 400 ms, and was then paused, and the election took 0.9 s more. That is L7 | Undecided 7 |

The check left the last one undecided, for a stall of 58 ms, but **it should be read as a breach of row 7.** With the recorded links and the pause, the simulator, which has no stalls, failed a write on 5 of 40 seeds.
It did so both at `ebed17e` and at `7a9c9f4`.

A copy of `power-sealed` that starts all five nodes after each cut, and is otherwise the same, ran to its end on both programs. Rows 1, 25 and 36 held in it.
It does not check row 52, and it has nothing to judge for rows 7 and 8, which no schedule broke. No second model has read that copy.

Two more fixes change what the independent check can stage, and `test/promises` makes up for both.

- In `unwitnessed-old` and `unwitnessed-init` (rows 78 and 79) the fixed program refuses the write that used to be lost. `TestUnwitnessed` has those two, and two more in which the write must be confirmed first. All four lose it at `f3c4fdb`.
- Reads now ask a majority by default, so the independent check no longer reads under a lease. The `leases` schedules of `test/promises` do.

## The list

Figures are for five voters and the default `election_timeout` of 300 ms. Sources are as they read at `f3c4fdb`; "contract" is [contract.md](../docs/guarantees.md#stable-interfaces).
A check is written `checks @ schedules`. A schedule's name stands for all that begin with it, and no `@` means every schedule. Those named `ref-` are scenarios of the [referee](../bench/referee).

"Connected" means that each of the three reaches the others directly, in under 300 ms each way. A link that loses up to 30% and has room for resends is connected. "Commits" means that one attempt is answered, with no error, in 3 s.
The rows allow only three of the exceptions that the documents make. A leader may go if an operator moves it, or if its disk is full, stalled or shown to be old.
A rebooted node is no part of a majority until a leader has caught it up. And for 2 s a node that is cut off may hold requests, or end those that it had sent on as `UNKNOWN`.

### The requirements

| | Promise | Source | Check | At `f3c4fdb` | Last run |
| --- | --- | --- | --- | --- | --- |
| 1 | A write is acknowledged only after it is durably on disk on a majority. | Requirements, promise 1 | `synced-first @ slow-syncs; no-lost-write, final-read @ power` | held | undecided |
| 2 | An acknowledged write survives any crash, pause or restart of a minority. | Requirements, promise 1 | `no-lost-write, final-read` | held | held |
| 3 | Reads and writes are linearizable, also when links are lossy, one-way, non-transitive or ten times slower. | Requirements, opening and promise 2 | `ledger-order, linearizable, one-leader-a-term, right-answers` | held | held |
| 4 | A leader cut off from a majority stops serving reads and writes within one lease: 400 ms on fast links, 1 s on any. | Requirements, promise 2; guarantees 2 | `stranded-serves-nothing` | held | held |
| 5 | A write with a request ID is applied at most once, even when retried after an ambiguous timeout. | Requirements, promise 3 | `at-most-once` | held | held |
| 6 | A node without a majority refuses requests with a redirect or an unavailable error, and never guesses. | Requirements, promise 4 | `stranded-refuses, stranded-serves-nothing` | held | held |
| 7 | Once a majority has been connected for 10 s, a write to any of its members commits, whatever the other links and nodes do. | Requirements, promise 5; guarantees 5 | `majority-commits @ graphs, majority, jumps, failover, outages, random, leases, disks, keys, once, power, forget` | held | undecided (but see L7, above) |
| 8 | The leader is not deposed while it keeps that majority. Winning its own place back in a new term counts as deposed. | Requirements, promise 5 | `leader-stays @ graphs, majority, jumps, failover, outages, random, leases, disks, keys, once, power, forget` | held | undecided |
| 9 | 7 and 8 hold through the daily faults: 30% loss one way or everywhere, a direction cut, A and C cut with B between, ten times the delay. | Requirements, opening and workload | `majority-commits, leader-stays @ daily; no-failed-request, no-needless-election @ ref-daily` | held | held |
| 10 | 7 and 8 hold when the delay wanders up to 120 ms, in order, with 5% loss. | Requirements, opening and promise 5 | `majority-commits, leader-stays @ wander; no-failed-request, no-needless-election @ ref-wander` | **broken** (P3, P4) | **broken** (P4) |
| 11 | 7 and 8 hold on a narrow, lossy line that has room for the load and its resends. | Requirements, promise 5; row 17 below | `majority-commits, leader-stays @ narrow; no-failed-request, no-needless-election @ ref-narrow` | held | held |
| 12 | On lines too narrow for the load the leader stays and some writes commit, and 10 s after there is room all do. | Requirements, promise 5; runbook, "A line is full" | `leader-stays, some-commit, majority-commits @ crowded; no-failed-request, no-needless-election @ ref-too-narrow` | **broken** (P10) | held |
| 13 | 7 and 8 hold when the majority needs a node that has just returned from a long absence, because two others died. | Requirements, promise 5 | `majority-commits, leader-stays @ absence-long; no-failed-request, no-needless-election @ ref-return` | held | held |
| 14 | 13 holds, and the node is level in 40 s, also when that node is short of processor time. | Requirements, promise 5; added requirements | `majority-commits, leader-stays, recovers @ absence-slow, absence-race` | **broken** (P7) | **broken** (P7) |
| 15 | 7 and 8 hold under a light load while the leader or a follower gets a fifth of its processor time, in turns of 50 ms. | Requirements, promise 5 | `majority-commits, leader-stays @ starved` | held | held |
| 16 | 7 and 8 hold for small writes beside large values and wide reads, even a flood of them. | Requirements, promise 5 and "Timeout collision" | `majority-commits, leader-stays @ heavy` | **broken** (P6) | held |
| 17 | A node that hears nothing, or a flaky host that 120 groups share, raises no term and deposes no leader that has a majority. | Requirements, "Election storms" | `leader-stays, majority-commits, no-term-inflation @ flaky; no-failed-request, no-needless-election @ ref-flaky` | held | held |
| 18 | When replication latency climbs from 20 to 250 ms under load, no leader changes and writes commit. | Requirements, "Timeout collision" | `majority-commits, leader-stays @ collision; no-failed-request, no-needless-election @ ref-collision` | held | held |
| 19 | Thousands of clients that retry at once after a leader's death do not depose its successor, and their writes commit. | Requirements, "Retry amplification" | `majority-commits, leader-stays @ stampede; no-failed-request, no-needless-election @ ref-failover` | held | held |
| 20 | Clients that retry through other zones, over the same full lines, do not make a burst of 4 s outlast itself: at most 1% of requests fail, and no leader changes. | Requirements, "Retry amplification"; the referee's mark | `no-failed-request, no-needless-election @ ref-crossing` | **broken** (P5) | **broken** (P5) |
| 21 | A leader steps down once it cannot hear a majority: within 2 s, `/status` no longer calls it leader. | Requirements, third paragraph | `steps-down` | held | held |
| 22 | It runs 120 groups on 600 machines, with 2 TB, 40,000 writes and 150,000 reads a second, and 20,000 clients. | Requirements, workload | none | not checked | not checked |

### Added requirements

| | Promise | Source | Check | At `f3c4fdb` | Last run |
| --- | --- | --- | --- | --- | --- |
| 23 | Killing, pausing, cutting off or restarting nodes, in any number, may cost time but never a right answer. | Added requirements | `no-lost-write, ledger-order, linearizable, at-most-once, final-read @ random, choked, sleepers, leases, outages, once, reboots` | held | held |
| 24 | A node that comes back with an old or empty disk catches up before it votes or answers, even when left with the two that missed the writes. | Added requirements; guarantees 6 | `no-lost-write, ledger-order, linearizable, final-read, recovers @ disks, random, forget-two` | held | held |
| 25 | Data that was confirmed as saved is never lost, even when all five machines lose power at once. | Added requirements; guarantees 1 | `no-lost-write, final-read, cold-data-kept @ power` | held | undecided |
| 26 | A group with three empty disks waits, and never serves as if the writes had not been made. | Added requirements; guarantees 6 | `waits @ three-empty` | held | held |

### Clients

| | Promise | Source | Check | At `f3c4fdb` | Last run |
| --- | --- | --- | --- | --- | --- |
| 27 | Any error but `UNKNOWN` means that the attempt was not applied and never will be. | contract, "What an error means" | `refused-never-applied, linearizable` | held | held |
| 28 | A sound request gets an answer, `TRYAGAIN`, `CLUSTERDOWN` or `UNKNOWN`; `OOM` only on full disks, and `EXPIRED` only for an old ID. | contract, the same | `error-words` | held | held |
| 29 | A running node answers every request within 3 s. | contract, "Clients"; guarantees 4 | `answer-in-3s` | **broken** (P8) | **broken** (P8) |
| 30 | A transaction, and an `MCAS`, is applied whole or not at all. | commands, "Transactions" and "MCAS" | `whole-writes, linearizable` | held | held |
| 31 | The commands of one connection take effect in order within a slot. | clients, "Pipelines" | `pipeline-order` | held | held |
| 32 | The 3 s of promise 7 cover a short pipeline too. | guarantees 5 | `majority-commits-pipelined @ graphs, majority, jumps, failover, outages, daily, narrow, collision, keys` | held | held |
| 33 | A repeat under `ONCE` gets the first reply, through any node, across elections, restarts and snapshots. | guarantees 3 | `same-reply; contract @ contract` | held | held |
| 34 | An ID sent with two different commands runs one. The other gets the `ERR` for a reused ID, and only after the first has taken effect. | commands, "ONCE" | `one-write-an-id` | held | held |
| 35 | An ID gets `EXPIRED` only when it is older than `id_retention`, and then for ever. One dated over a minute ahead gets `ERR`. | commands, "ONCE"; guarantees, "Expiry" | `id-expiry @ once; control @ once-at-expiry; contract @ contract` | **broken** (P9) | held |
| 36 | Values of up to 1 MiB, and reads of thousands of keys, come back whole and linearizable. | commands, "Limits" | `linearizable, values-intact @ heavy, power` | held | undecided |
| 37 | A hash of over 128 fields behaves as a small one does. | commands, "Hashes" | `linearizable @ random-large-hashes, damage` | held | held |
| 38 | `WATCH` notices every change, also one that changed back, and does not abort for an untouched key that exists. | commands, "Transactions" | `watch @ contract` | held | held |
| 39 | `SCAN` returns exactly once each key that is present throughout, with a cursor that works on any node. | commands, "The whole cluster" | `scan @ contract` | held | held |
| 40 | A request over a limit (4 KiB a key, 1 MiB a value, 8 MiB a command or reply, the work of 70 ms) or across slots gets an error and changes nothing. | commands, "Limits" and "Work" | `limits @ surface; contract @ contract` | held | held |
| 41 | The listed commands give the replies of Redis 7.0, unless commands.md says otherwise. | commands, opening | `as-redis @ surface` | held | held |
| 42 | Any node serves RESP2 and RESP3. Its slot map covers every slot, and names only nodes of its zone that are not known to be down. | contract, "Clients" | `slot-map @ surface` | held | held |
| 43 | A bulk load that is shed is tried again, in order, for 2 s. | clients, "Pipelines" | `bulk-load-waits @ busy` | held | held |
| 44 | No key expires early, and `PTTL` gives the least that is left. | guarantees, "Expiry" | `never-expires-early, ttl-is-left` | held | held |
| 45 | A key that was seen expired never returns, and a key goes within 1 s of its time. | guarantees, "Expiry" | `expired-stays-gone, expiry-on-time` | held | held |
| 46 | 44 and 45 hold while two wall clocks are wrong by any amount. Lease reads hold with clock rates 3% apart. | guarantees 2 and "Expiry" | none | not checked | not checked |
| 47 | With `--quorum-reads`, reads are linearizable with no lease. | guarantees 2 | `ledger-order, linearizable, stranded-serves-nothing @ leases-quorum` | held | held |
| 48 | The limits on connections and on their memory hold, so that no client shuts others out. | clients, "Limits on connections" | none | not checked | not checked |
| 49 | The Go companion package retries under one ID, and returns `ErrUnknown` whenever the write may have been applied. | clients, "Go" | none | not checked | not checked |

### Disks and restarts

| | Promise | Source | Check | At `f3c4fdb` | Last run |
| --- | --- | --- | --- | --- | --- |
| 50 | No node exits, panics or reports a data race by itself, and a healed cluster is ready in 40 s. | README; runbook; rows 6 and 12 below | `no-crash, recovers` | **broken** (P7) | **broken** (P7, and as 52) |
| 51 | After any processes crash, even all five, any three recover by themselves. After five reboots all five do, or three that are vouched for. | guarantees 6; runbook, "A group has lost its majority" | `recovers, procedure, majority-commits @ outages, reboots` | held | held |
| 52 | With `--seal-dir` on a lasting volume, any three recover after a power cut of all five. | runbook, "Keep the seal" | `recovers, no-lost-write @ power-sealed` | held | **broken** (by P1's fix) |
| 53 | One or two nodes with old or empty disks rebuild under a live leader, with no operator and no election. | guarantees 6 | `recovers, leader-stays, majority-commits @ forget-two` | held | held |
| 54 | A second `init`, or an old disk with its old seal, is caught by a peer that saw the log further along. | guarantees 6; README, "Limits" | `no-lost-write, ledger-order, linearizable, final-read @ forget-witnessed` | held | held |
| 55 | `vouch` refuses an emptied disk, `init` refuses one with data, `serve` never founds a group, and a node refuses a cluster file that renumbers nodes. | contract, "Running a node"; runbook | `refuses @ surface, three-empty` | held | held |
| 56 | Damage to a table is never served. It costs one replica its data, and not its vote. | guarantees, "Disks" | `contract, procedure, recovers, no-lost-write @ damage` | held | held |
| 57 | Damage to the log or the manifest, found at a start, loses no write and is mended with no operator. | guarantees, "Disks" | `no-lost-write, ledger-order, linearizable, final-read, recovers, no-crash @ forget-damaged` | held | held |
| 58 | A failed sync stops the node, and costs no answer. | guarantees, "Disks" | `stops, no-lost-write, final-read @ sick-disks` | held | held |
| 59 | A leader whose disk stalls for 1 s hands over, the others commit, and its node still answers in 3 s. | guarantees 5; runbook, "A disk is full or stalled" | `hands-over, majority-commits, answer-in-3s @ sick-disks` | held | held |
| 60 | On full disks writes get `OOM`, deletions go on, nothing is lost, and writes come back by themselves. | guarantees, "Disks" | `full-disks, no-lost-write, final-read, no-crash, recovers @ full-disks` | held | held |
| 61 | A node that returns is sent what it lacks from the archive, with no snapshot, and then holds every write, also if either end crashes meanwhile. | guarantees, "Catching up" | `from-the-archive, contract, recovers @ absence-long, absence-broken` | held | held |
| 62 | All copies of a group's data end up the same. | design, "Replicas compare their data" | `copies-agree` | held | held |
| 63 | Copies that differ open a dispute, which deletes nothing, and only those that a majority agrees with answer. | guarantees, "Upgrades"; upgrades, "The state hash" | none | not checked | not checked |

### Operating it

| | Promise | Source | Check | At `f3c4fdb` | Last run |
| --- | --- | --- | --- | --- | --- |
| 64 | On SIGTERM a node hands its groups over and exits with 0. In a rolling restart, a client that retries under `ONCE` loses no request. | contract; runbook, "Upgrade" | `sigterm; loses-no-request @ rolling` | held | held |
| 65 | `replace`, `add`, `drain` and `balance` finish through faults, or when run again, and leave each group five voters and all its writes. | runbook, "Replace a machine" and "Grow" | `procedure, no-lost-write, final-read, recovers @ members, removed, regroup` | held | held |
| 66 | Removed nodes never form the group anew, even when wiped. | guarantees 6 | `stranded-serves-nothing, no-lost-write, ledger-order @ removed` | held | held |
| 67 | A backup holds every write that was acknowledged before it began, and whole transactions, even if leaders crash meanwhile. It restores into a new cluster. | runbook, "Back up and restore" | `backup, procedure @ backup; contract @ contract` | held | held |
| 68 | Two consecutive releases run in any mixture, either way, through kills of nodes and of `finalize`, with right answers. | guarantees, "Upgrades" | `procedure, recovers, no-lost-write, ledger-order, linearizable, copies-agree @ upgrade` | held | held |
| 69 | `/status`, `/metrics` and `/readyz` need no password and show no key or value. `/readyz` is 200 only when the node's replicas know a leader and may vote. | contract, "HTTP" | `http @ surface` | held | held |
| 70 | `doctor` prints nothing and exits with 0 when all is well. It exits with 1 for a dead node or a lossy line. | monitoring, "Is anything wrong?" | `doctor @ surface` | held | held |

### Security

| | Promise | Source | Check | At `f3c4fdb` | Last run |
| --- | --- | --- | --- | --- | --- |
| 71 | Without the cluster key nobody can read, forge or replay traffic between nodes, also across restarts. | guarantees, "Security" | `secret-on-the-wire, no-lost-write, at-most-once, ledger-order, linearizable, no-crash, leader-stays @ forgery` | held | held |
| 72 | The cluster key changes under load, with no election and no failed write. | guarantees, "Security" | `procedure, majority-commits, leader-stays @ keys` | held | held |
| 73 | A node that has only a removed key serves nothing. | guarantees, "Security" | `old-key-serves-nothing @ keys` | held | held |
| 74 | Data, and every HTTP request that changes state or reads data, need a password. A node with none refuses to listen beyond loopback. | guarantees, "Security"; monitoring, "The HTTP interface" | `needs-password @ users` | held | held |
| 75 | A user can do only what its rights allow. A change of rights or a removed password reaches open connections, and a bad edit changes nothing. | guarantees, "Security"; runbook, "Users and rights" | `rights @ users` | held | held |
| 76 | A wrong password is answered after 250 ms, and the eighth closes the connection. | guarantees, "Security" | `wrong-passwords @ users` | held | held |
| 77 | With TLS both ports speak only TLS, and certificates change with no restart. | runbook, "TLS" and "Change a secret" | none | not checked | not checked |

### Added requirements, where the documents admitted a loss

These are cases of 23 and 24. They have rows of their own so that they hide nothing else there. No program can keep both 52 and 78, and P1's fix keeps 78.

| | Promise | Source | Check | At `f3c4fdb` | Last run |
| --- | --- | --- | --- | --- | --- |
| 78 | An old disk loses no confirmed write even if it holds a lasting seal, and no peer that saw the node further along is in reach. | Added requirements; against guarantees 6 | `confirmed-write-kept, control @ unwitnessed-old` | **broken** (P1) | held |
| 79 | An empty disk loses no confirmed write even if `init` is run on it again, and no peer that saw the node run is in reach. | Added requirements; against README, "Limits" | `confirmed-write-kept, control @ unwitnessed-init` | **broken** (P2) | held |
| 80 | A paused leader gives no stale read even if its clock was paused with it, as in a virtual machine. | Added requirements; against guarantees 2 | none | not checked | not checked |

The waits and rates in the README and in [results.md](../docs/results.md) are measurements, and not promises.

## The check in this repository

[test/promises](../test/promises) checks Holdfast from outside. It shares no code with the system or
with the lab: it has its own client, link proxy, fault schedules and checks. It runs real processes,
records what clients send and get back while nodes and links fail, and then judges that record.

```sh
HOLDFAST_FULL=1 go test -count=1 -v ./test/promises
```

The check needs no root, but needs `strace` on Linux. It keeps about eight cores busy for about six
minutes; add `-clusters 2` for half the cores and twice the time. Without `HOLDFAST_FULL` it runs a
20 s sample. `HOLDFAST_SEED` picks other schedules, and `-run TestPromises/NAME` picks one. A seed fixes
the faults that are drawn, not the timing of real processes. A run that fails keeps its record and logs.

## Its checks

These rows are older than the list above, and have numbers of their own. The rest of this page uses those.

| | Promise | What would break it | Check |
| --- | --- | --- | --- |
| 1a | A write is acknowledged only once it is on disk on a majority | With every sync on three nodes of five delayed by 100 ms, a write is acknowledged sooner | `synced-first` |
| 1b | It survives crashes, pauses and restarts | A write that was acknowledged, or that a read saw, is missing at the end or not where its reply put it | `no-lost-write`, `final-read` |
| 2a | Reads and writes are linearizable | The order of appends and reads contradicts time, as when another node misses a write just acknowledged. A history of strings, hashes, `MCAS` and `WATCH` has no linearization, or the search for one times out. A term has two leaders | `ledger-order`, `linearizable`, `one-leader-a-term` |
| 2b | A leader without a majority stops serving within a lease | A node serves a request sent over 1 s after no majority could hear it, or be heard by it; or over 400 ms after, if no link has yet been slow or lossy | `stranded-serves-nothing` |
| 3 | A write under `ONCE` is applied at most once | It appears twice, or has two replies, though sent to two nodes at once, retried at others, or sent again after all the faults. Nor may one plain attempt appear twice | `at-most-once`, `same-reply` |
| 4 | A node without a majority refuses, and never guesses | As 2b; or a voter that has been cut off for 2 s answers a new write with `UNKNOWN` | `stranded-refuses` |
| 5a | A leader inside a majority that has been connected for 10 s stays | `/status` shows another leader, and no operator asked for it | `leader-stays` |
| 5b | From that tenth second, a write to any member commits within 3 s | One attempt gets any error, or takes longer | `majority-commits` |
| 5c | The same, for a write in a pipeline | The same, for the later of four writes to one key | `majority-commits-pipelined` |
| 6 | A node with an old or empty disk catches up before it votes or answers | Any of 1b to 3 fails when such a node is left with the two that missed the writes; or a healed cluster is not ready in 40 s | the `disks` and `random` schedules |
| 7 | An error means what it says | A write appears although every attempt got an error other than `UNKNOWN`; or a sound request gets an unlisted error | `refused-never-applied`, `error-words` |
| 8 | Every request is answered within 3 s | A running node answers later, or drops the connection | `answer-in-3s` |
| 9 | A transaction is whole, and a pipeline keeps its order within a slot | Half of one shows, or a write overtakes an answered one | `whole-writes`, `pipeline-order`, `linearizable` |
| 10a | No key expires early, and `PTTL` gives the least that is left | A key is gone, by however little, before its life has passed since `SET` was sent, or before the time that `PTTL` gave | `never-expires-early`, `ttl-is-left` |
| 10b | A key seen expired never returns | Any node shows it afterwards; or it goes over 1 s late, which is this check's own limit | `expired-stays-gone`, `expiry-on-time` |
| 11 | `ONCE`, `WATCH`, `SCAN` and the errors behave as [commands.md](../docs/commands.md) says | An ID that is old, early or reused runs; one expires before its time; a first reply is forgotten in a restart; `WATCH` misses a value that changed back; `SCAN` misses or repeats a key across nodes and a crash, or misses a recent change | the `contract` schedule |
| 12 | The [runbook](../docs/runbook.md)'s procedures work, and lose nothing | Three crashed, five rebooted or three vouched nodes do not recover; SIGTERM does not exit 0; `replace` cannot finish; a restored backup lacks an earlier write; a node exits by itself | the `outages`, `members` and `contract` schedules |
| 13 | A [bulk load](../docs/clients.md#pipelines) that is shed is tried again, in order, for 2 s | A pipeline of 400 writes ends sooner with a `TRYAGAIN`; or any of 1b to 3, 7 and 9 fails for it | `bulk-load-waits` |
| 14 | Removed nodes never form the group anew, even when wiped | Four removed founders, left alone with a fifth that missed the change, serve anything; or any of 1b to 3 fails | the `removed` schedule |
| 15 | Two `replace` commands may run at once, and leave no group short | Either fails, or a group ends without its five voters | the `removed` schedule |
| 16 | [Damage](../docs/guarantees.md#disks) to a table costs one replica its data, and not its vote | With two other nodes dead, a backup fails, the node is not mended, a group takes no write, or a value read from that node is wrong | the `damage` schedule |
| 17 | A narrow, lossy line with room for plain resends costs no write and no leader | 5a to 5c fail on such lines. On lines without that room, any of 1b to 3 and 7 to 10 fails | the `narrow` and `choked` schedules |
| 18 | A [large hash](../docs/commands.md#supported-commands) behaves as a small one does | A history that grows a hash past 128 fields, lists it, deletes it and makes it again has no linearization | `linearizable`, in the `large-hashes` schedules |
| 19 | An [upgrade](../docs/upgrades.md) rolls both ways, and survives kills | Any of 1b to 3 and 7 to 10 fails in a mixed cluster; `finalize` cannot finish; a group stays at the old level; a replica reports a wrong state hash | the `upgrade` schedule |
| 20a | The cluster key changes under load, with no election and no failed write | 5a to 5c fail during a change that meets no fault; or a change that meets crashes cannot finish | the `keys` schedule |
| 20b | A removed key is accepted nowhere | A running node that has only the old key serves a request, or does not rejoin when given the newest file | `old-key-serves-nothing` |
| 21 | An ID that arrives through several nodes at once runs once, and a [misused](../docs/commands.md#once) one runs for one command only | Both of two appends under one ID appear; one gets `ERR` though the other never ran; or one gets the other's reply | `one-write-an-id`, `no-lost-write`, in the `repeats` schedules |
| 22 | A node that returns [catches up](../docs/guarantees.md#catching-up) from the archive, and then holds every write | A snapshot is sent though no other node restarted; as leader it lacks an acknowledged value; or `holdfast compare` finds a difference | the `absence` schedules |

"Connected" is read strictly: every link between the three loses nothing, and takes under 300 ms each
way, however its delay changes. The `narrow` schedules go further, and count a lossy line
that has room for plain resends. The check works this out from the faults, for every majority of every group.

## The schedules

`single` is ten nodes with one group each, `many` is five nodes that share twelve groups, and `spread`
is seven nodes with fourteen. `one` is five nodes with one group, and `few` with three, as is `large-hashes`, whose load adds those.
`relay` and `direct` have the relay on and
off. Each cluster gets about 600 requests a second at all its nodes, whether or not earlier ones were answered.
A schedule with `leases` in its name runs with `--lease-reads`, except for `leases-quorum-reads`.

| Schedule | Faults |
| --- | --- |
| `majority` | Three nodes are spared, with the leader and then without, on links of up to 250 ms. The other links change every 2 s, and the other voters crash and pause |
| `graphs` | The same kinds of network, each left alone for 13 s |
| `jumps` | Delay steps between 0 and 250 ms, and nothing else |
| `failover` | Every link takes 250 ms. After 11 s the leader is killed, and 4 s later its successor is cut off |
| `busy` | 30% loss on slow links, then large writes and bulk loads, then a crash of the leader. It fails unless the nodes' metrics show extra copies sent, and requests shed |
| `narrow` | Every line between zones has two to five times the room that the calm load needs, and loses 10 to 50%, behind buffers of 5 to 500 ms. Promise 5 binds throughout |
| `choked` | Lines have from a third of the room needed to three times as much, with loss or without, while nodes crash and pause |
| `random` | Cuts, loss, delay, duplicates and lost large packets, together with pauses, crashes, SIGTERM, reboots, and old and empty disks |
| `leases`, `stranded`, `sleepers` | The leader is cut off one way or both, from fast links and from slow, uneven ones, or while paused. `stranded` and `leases-quorum-reads` are the same faults without leases |
| `disks` | One of the three nodes that hold a write forgets it, with its seal and without, and the other two are hidden |
| `outages` | Every node crashes; every node reboots; `vouch`; a rolling restart |
| `members` | `replace` of a live and of a dead node, while leaders crash and links fail; removed nodes return; `balance` |
| `moves` | Operators send all the slots from group to group without a break, among the faults of `random`. Promises 4 and 5 are not judged by request, since no request's group is known |
| `healing` | Two machines die for good, and spares take their places while leaders crash and links fail. One spare loses its disk, and the dead return with an old disk and an empty one |
| `removed` | Four founders are replaced, two at a time, while the fifth is paused. The new members are hidden, and the old ones restart, and then are wiped |
| `damage` | With two nodes dead, a bit is flipped in each table of a running leader, and a backup is taken |
| `repeats` | Each ID goes to every node at once, half of them with two different commands, while leaders crash, pause and are cut off |
| `absence` | These are `TestAbsences`. A node is down for 320 MiB of writes. In `long`, two others die as it returns. In `broken`, leaders crash meanwhile, and both ends crash during the catch-up. In `rewrites`, it misses 100 MiB of writes to four keys, and returns behind narrow lines as two others die. Nodes with the race detector miss the limits on time, which is marked as [bug P7](bugs/P7-slow-returning-node.md); their answers are judged as usual |
| `upgrade` | On bad links, nodes move from the last release to this program, back and on again, and each is killed soon after. `finalize` is killed seven times, and a node with it |
| `keys` | Two changes of the cluster key, with each file reaching each node at another moment. The second meets crashes, and leaves out the leader |
| `TestThreeEmpty` | The only three holders of some writes start on empty volumes. The group must wait, and go on when they have their own back. With the race detector it needs more than two cores |
| `TestUnwitnessed` | With no load, one of three holders forgets a write, and no peer that could accuse it is in reach. Its data and its seal are restored from a volume, or it is given to `init` again |
| `TestAnExpiredIDStaysExpired` | An ID expires while its first attempt awaits a reply at a follower that hears late, and is sent there again |

## Can the checks fail?

Each check of the record is shown a planted bad history in every `go test`. A schedule fails if a check
that it exists for had nothing to judge. Nine deliberate defects in the system were each caught too; the
[journal](promise-check.md) lists them.

A busy machine never excuses a wrong answer. The check measures its own timers and syncs, and how long
each node waited for a processor. A limit on time that is missed during a stall long enough to explain
it is reported as `STARVED`. That is no pass: the full check fails, and the sample is skipped.

The check also measures the machine's wall clock against its steady clock. While the two keep pace, a key may not expire early at all.
Otherwise it allows just what [the guarantees](../docs/guarantees.md#expiry) do: a key may be early by what the clock was slewed ahead, and late by what it jumped.

## What `test/promises` does not check

No schedule here judges these promises. Where other tests do, they were written along with the code.

| Of | Not checked |
| --- | --- |
| Restart trust | Real power cuts (a reboot here is a crash and a lost seal); a wrong `vouch`; a cluster file that renumbers nodes; `retired`; that a removed node keeps its data until the group is whole |
| Members | `add` and `drain`; that a leader refuses to leave a group short; that `doctor` reports a short group |
| Damage | Damage to the log or the manifest; that the scrub finds it first; promise 5 while a replica has no data; a failed or stalled sync |
| Full disks | All of it: `OOM`, deletion on a full disk, and snapshots that do not fit |
| Rebuilding | Large data; a crash aimed at a snapshot's transfer; the pacing of bulk loads by a follower; a restore from mixed backups, or from one of `94cc91b` |
| Catching up | How long it takes, and its cost to other requests; an archive that overflows or is damaged; `--archive-size 0` |
| Narrow lines | That reads do not fail; more than five nodes; fairness to TCP. On a line without room: goodput, that leaders stay, and recovery within 2 s |
| Heavy commands | All of it: the bounds on work and memory, and that they cost no election. Nor any hash of over 153 fields, `HSCAN`, or the expiry of a hash |
| Upgrades | Promise 5, and so "no failed request", since that schedule's links always lose packets; `holdfast upgrade`; that the state hash finds a replica that differs |
| Security | Users and rights, changes of passwords, TLS, wrong passwords, forged and replayed packets. `contract` does see a write without the password refused |
| Commands of level 4 | All of them: sorted sets, places, sets, lists, streams, scripts, blocking commands, and publish and subscribe |
| Clients | The limits on connections and slow readers, a crowded HTTP port, RESP3 and the slot map |
| Machines | Wrong or frozen clocks, overload of the processor, and more than twelve nodes |
