# L896. A link that loses nearly half of its packets in bursts is taken for a full one

**State:** open.

**How it shows.** With seed 82 of the links' own model, the last message arrives in the ninth second, where eight are allowed. Nothing is lost. `f3960ea8` does the same.
Nine of 2,000 seeds take over eight seconds, and the slowest 11.8. In each the last message is Bulk, on a link that loses 27 to 50%, and in eight of them it loses in bursts.

**Cause.** We traced four seeds, which show three steps:

1. `lossTally` takes losses to be independent. With runs of six, a link that loses 27% soon proves itself full.
2. Once the pacer has been cut, `excusedByJitter` no longer excuses slight jitter. Few packets then seem to meet no queue, so the estimate of random loss stays low: 10% in seed 82. The rest counts as overflow.
3. Between bursts the pressure dips below its target, which resets the count of vain cuts. So the cuts are not taken back, and the rate stays near its floor of 8 kB a second until the proof lapses.

**Tried.** The first two columns are from 150 seeds of the marked test's staging, and the third from the first 800 of the other test.

| Rule | Median wait for 64 KiB | Waits over 4 s | Seeds over 8 s | Other tests of `internal/link` |
| --- | --- | --- | --- | --- |
| As it is | 984 ms | 39 | 7 | |
| No cuts at all, as a bound | 96 ms | 0 | | |
| Only the first three losses of a run count for a proof | 100 ms | 1 | 0 | Two fail: a sender on a full line no longer gives way, and a buffer of 5 ms delays heartbeats |
| Slight jitter is excused when a loss is called random | 671 ms | 4 | 1 | Pass |
| Both | 100 ms | 0 | 0 | The first of those fails |
| At the least rate, a dip keeps the count of vain cuts | 769 ms | 30 | | Not run |
| At the least rate, all loss up to 55% is called random | 740 ms | 11 | | Not run |

[The patch](../spikes/bursts-prove-less.patch) has both of the better rules. The first cures the bug, but a full buffer drops in runs too. The second only makes it rarer, and undoes part of a rule for shallow buffers.
We ran it on eight kinds of overloaded line in the simulator, with six cases each. With buffers of 2 ms and room for 30% of the load it served 12% fewer requests, and the other kinds were within about 3%. So neither is merged.
What is left to try is a proof that weighs runs, and still accepts those of a buffer that has just shown a queue.

**Test.** `TestALinkThatLosesInBurstsIsNotTakenForFull` in `internal/link` is marked. `TestEveryMessageArrivesIntactAndOnce` [allows just that lateness](../test-changes.md#link-late-bulk-is-marked-l896).

**What a user would see.** Messages between two nodes take seconds, and bulk transfers slow to 8 kB a second.

**What it takes, and how often.** Their link loses a quarter to a half of its packets, in bursts. Small packets make it likelier.
