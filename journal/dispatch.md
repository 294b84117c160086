# The dispatch example, and the new commands beside Redis

Places, scripts, `ONCE` and blocking reads were each tested alone. Nothing showed them doing the job that they were built for, and nothing timed a claim as a client sees it.

## The example

| Question | Options | Choice |
| --- | --- | --- |
| Which client? | Package `client` takes a command's second word for its key, which is wrong for `EVAL` and `XREAD`. go-redis's own retries pass over `UNKNOWN`. | Plain go-redis, with a retry loop of ten lines. It neither hedges nor avoids a frozen node. |
| How does the demo run it? | A child process would need Go or Python beside the lab's binary. A copy in the lab would drift. | The lab imports `examples/dispatch`, so that package is below it in the layers. |
| What ends a timer? | A script that pops overdue trips for the caller to claim again drops them if the caller dies. | The same script offers the trip to the next driver. If there is none, the old offer stands. |
| What names a timer? | If the trip did, a late driver's `ZREM` would accept the next driver's offer. | The offer's whole text. |

## The checker

Dispatchers record the offers that the script returned, and drivers those that their streams gave. The two must be equal as multisets, each trip must be accepted once, and all drivers must be free at the end.
Just before a driver says that they are free, they read their stream. Any entry after their own offer is a second trip. That needs no clock.
A driver begins to listen at their first offer, so 100,000 drivers need only as many connections as there were claims. It does not check that the driver was the *nearest*; `kv`'s comparison with brute force does.

`TestAClaimThatIsNotAtomicIsCaught` sends the script's commands one by one to real nodes, and the checker finds a driver with two trips. Lost and repeated offers are planted only in the ledger's own test.
With `ONCE` taken out of the example, the test with loss and a killed leader failed at its first run: a trip was dropped, as happens when a repeated `ZREM` tells the driver who won it that they lost.
Rides were also run once through the test that pauses a leader and then kills every node, with unsynced writes lost: 416 offers, all right. That test keeps its own workload.

BullMQ runs through the same three kills as asynq, on ioredis's cluster client. Its locks are shortened from 30 s to 2 s, and a job may stall ten times and not once. About 600 jobs were acknowledged, and each ran.

## Claims in a large city

The aim was a p99 of 15 ms, healthy and under 30% loss. [collections.md](collections.md#figures-that-the-manual-used-to-carry) has the one run after 100 moves of each driver, which met it. Those ten million moves took 130 s, in batches of 200.
Each goes to a new random place, most often near the centre. Claims are timed from when they were due, and go to any of the five nodes. Clients' own links lose nothing.
Five more runs, of half the length, followed only one move of each driver. Ageing shows no cost. Every offer was right in all six, and no leader changed.

| p99 after one move, in ms | Five runs |
| --- | --- |
| Healthy | 10.3, 9.9, 10.8, 9.8, 10.8 |
| 30% loss from the leader's zone to another | 11.6, 10.9, 11.1, 10.7, 12.9 |
| 30% loss on all links | 12.8, 12.3, 13.5, 12.9, 13.4 |

The nodes used 3.7 cores for about 2,200 requests a second, which seems much and was not looked into. The six runs took about 3 core-hours.

The same page has each family beside Redis. No quiet machine was free for that, so it is two runs on two cores, with a load average of 50 to 95. Replies were not compared.
Among 100 members nearly every `SADD` changes nothing, which Redis does not sync. [Consumer groups](consumer-groups.md) and [fields' lives](field-lives.md) have their own figures.

## The worst gap: writes to a large sorted set

[Series 4](cost-of-level-4.md#series-4-the-new-commands-beside-redis) found pipelined `ZADD` among 100,000 members at a ninth of Redis's rate. A move decodes and encodes two paths of pages, whole.
The guess was that garbage was most of the cost. So a write now hands its pages' arrays to the next command. No stored byte or price changes.

| `BenchmarkLargeSortedSet`, four alternate runs on two cores of a busy machine | Before | After |
| --- | --- | --- |
| Allocated in a run, in GB | 3.2 | 1.65 |
| Mean `ZADD`, in µs | 32.7, 40.7, 33.9, 29.7 | 31.6, 30.5, 30.8, 24.4 |
| CPU seconds of a run | 6.0, 6.4, 6.3, 5.8 | 5.5, 5.5, 5.6, 4.2 |

The guess was mostly wrong: half the garbage was about a tenth of the time. In a real node's profile afterwards, decoding is 19%, encoding 9%, finding rows 9% and writing them 12%.
The change was not timed on a quiet machine or through a cluster. **The gap stands.** Closing it needs pages that are searched and edited as stored, or kept decoded through a pipeline. Prices follow the entries that are decoded, so either belongs with new prices.
