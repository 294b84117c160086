# One workload, in variants that must agree

## The problem

Testers, which were models, found that 0.5.0 gave wrong answers with no fault at all. The simulator had missed them,
because it varied faults widely and requests little. Its transactions across slots held one command, with no `WATCH` or
TTL, and its users had no acl or rate. `TestDealsAgreeWithOneSlot` ran a deal's steps back to back, and compared only
replies and values. The review of the design asked for one workload of every command, in variants that must agree.

## What the test does

Each case of `TestVariantsOfOneWorkloadAgree` plays about 45 random steps on two simulated clusters, through real
sessions. One is plain: one slot, warm, with fast links and one user. The other draws any mix of these:

- keys in three slots of two groups, and links of up to 10 ms each way;
- cold keys, lease reads, and reads at followers;
- an acl that allows everything, a rate, an idle second user, and a named library;
- moves of slots and leaders in the midst of a step, and a restart while TTLs end.

A step is a pipeline of commands, scripts and transactions, with `WATCH`, `ONCE`, resends and settled IDs. Just after its
last reply, while keys may still be lent, other clients read each key at two nodes, list all keys, run the transactions
that they have watched for, and begin new watches. The clusters must agree on those answers, on the replies, data and
deadlines, and on events and messages. A resend must also get its first reply, since both clusters might run it twice.
At the end each replica is compared with a replay of its log.

The commands come from `internal/kv/kvtest`, which the comparison with Redis shares. `TestTheVariantsDrawEveryCommand`
fails if `COMMAND LIST` has a name that no step draws. Each allowed difference is a named `excuse`, and the test prints
how often it used each.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| What says which answer is right? | A second cluster | A model of every command would be a second `kv`. Other tests compare one slot with Redis. |
| How do two clusters agree on expiry? | Both keep one timetable. Steps run in the first half of every 8 s, and TTLs end in the second. | TTLs that never end would leave out expiry and its events. |
| What if a limit across slots refuses a command? | The variant goes first, and the plain cluster leaves that command out. | Drawing only what fits would never check that a refusal changes nothing. |
| When have a step's events all come? | Each slot publishes a mark behind them. | A fixed wait would break with any change of timing. |

A case takes about 0.8 s of a core. The gate plays 24, and the full run 600.

## What it finds in 0.5.0

The test was copied onto an export of b000eee8, which has none of the new assertions. Of cases 0 to 199, 76 failed. A
case stops at its first difference.

| First difference | Cases | One that was read | Bug |
| --- | --- | --- | --- |
| A read just after the reply was stale | 13 | 2 | [A1000](bugs/A1000-a-read-is-stale-after-exec.md) |
| A reply or a message differed from the plain cluster's | 40 | 25 and 6: a resend ran again | [A1001](bugs/A1001-a-watched-transaction-runs-twice.md) |
| A resend ran after its first try had aborted, in both clusters | 1 | 197, a script with no key | A1001 |
| Right replicas opened a dispute | 21 | | [K1050](bugs/K1050-an-undone-pipeline-splits-replicas.md) |
| A watcher aborted needlessly | 1 | 101, after a resend; not traced further | |

With an earlier draw of the same test, the one line that fixes K1050 ended all six of its disputes in b000eee8. The gate's
24 cases fail there 7 times, though none of them first shows a stale read. Each bug was also put back into this tree alone,
with the costly assertions off. The gate's cases then failed 6 times for A1000, 3 times for A1001, and 5 times for K1050.

With groups at level 6, 2 of 150 cases failed in this tree. Both were
[H1107](bugs/H1107-watch-misses-a-lent-key-that-came-and-went.md), whose fix needs level 7.

## What it finds in this tree

It found no new bug in cases 0 to 599 and 10,000 to 11,499, of 97,000 steps in all. Every difference was the test's own mistake, or one that the manual allows:

- `PEXPIRETIME` and `PTTL` differed by 30 ms between clusters with the same links. They go by the bounds on the date, and
  the estimate is revised only when it is out by 50 ms. An absolute deadline must still read back exactly.
- `MEMORY USAGE` differed by 1 or 5 bytes in four of those cases, since a record holds its version and deadline in as few
  bytes as they need. Both gaps of 5 were of a key outside the home.
- All nodes at first shared one user's account, with clocks an hour apart, so a rate refused everything.
- A mark on one shard channel was taken to follow a slot's messages on the others. It does not.
- A move on links of 5 ms waits 3 s for a quick batch before its release, so cases with moves have faster links.

Two weights were wrong guesses. With one ID in seven expired, K1050 showed in only 4 cases of 100, and in none of the
gate's. Pipelines now often begin with an expired ID. A transaction that holds a command across slots has its own kind
of step, for A1000.

## What it does not check

- No TTL ends while its key is lent, and no two clients contend for a key, since either may rightly go both ways.
- The rate only delays. Nothing is refused for load, and no request is lost.
- A refusal for a limit across slots is taken at its word, unless it answers a resend. The test only demands that twice
  as many orders across slots run as are refused.
- Relative deadlines need agree only within the time that the case's slowest step took, and 50 ms. That is too coarse
  for a TTL that stands still for one round.
- `SPOP` takes all members or none, and the other random choices are compared only by their size.
