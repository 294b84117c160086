# Why the simulator's screen failed most changes of timing

2027-01-10. Any change in the size or time of a packet draws the simulator's cases anew. Only three of ten screens had passed, whatever the change, and [four finished changes](toward-50-ms.md) were waiting.
We measured each suspect over fresh cases, and traced the failures with a line for each link every 100 ms.

| Cause | Fresh cases that failed | Chance that it fails a screen | What was done |
| --- | --- | --- | --- |
| The mark of L46 held one case to 30% | 20 of 48 | 40% | It [judges a mean](test-changes.md#the-mark-of-l46-names-no-case) |
| The mark of L1 held each case to 120 refusals | 5 of 167 | 8% | It [judges a mean](test-changes.md#the-mark-of-l1-judges-a-mean) |
| A zone pauses, in `TestOutages` | 2 of 1,500 | 13% | [L800](bugs/L800-a-pause-passes-for-a-round-trip.md) is fixed |
| Writes in doubt behind deep buffers | 1 of 54 | About 7% | [L801](bugs/L801-shed-writes-are-sent-too-late.md) is fixed |
| `TestComparisonsRaiseNoFalseAlarm` | 2 of 2,000 | 9%, and likely more for the other schedules | One was [L7](bugs/L7-late-fall-misses-the-deadline.md). The other was [L802](bugs/L802-a-jump-in-delay-passes-for-an-outage.md), which then failed three more screens, and is fixed |
| `TestSchedulesWithACatalog` | 0 of 1,000 | | |
| `TestLeaderKeepsItsMajority` | 0 of 10,000 | | |

We had also blamed the marks of P610, L6 and L2. Those bugs show in 26 of 96, 18 of 48 and 9 of 24 cases, so a search of 31 all but always finds them, and no case came within a third of its ceiling.

**These still depend on luck:**

- `TestALeaderOnGrayLinksShedsNoRequestOfTheMajority` allows no refusal in ten draws, and one or two draws of 40 have some. In those, the links first become congested after promise 5's ten seconds.
- `TestABurstThatAMajorityCanCarryCostsNoWrite` allows 28 harmed cases of 48, and about 21 are. That should fail one screen in forty.
- In `internal/link`, `TestEveryMessageArrivesIntactAndOnce` [allows L896](test-changes.md#link-late-bulk-is-marked-l896) in 6 seeds of 300, and about one in 200 shows it. That count should fail one change to the links in a thousand. No other message was late in 2,000 seeds.

## Writes in doubt on full lines

The harness had 54 cases with buffers of 500 ms, and room for 30% of the load or a loss of 30%. Few cases leave a write in doubt, so we judged by each case's slowest write.

| Rules | Cases with a write over 2 s | Mean of the slowest, s | Cases with a write in doubt |
| --- | --- | --- | --- |
| Before | 21 | 1.92 | 1 |
| A, B and D | 11 | 1.76 | 3 |
| A, B and C | 9 | 1.78 | 2 |
| A, B and E | 17 | 1.90 | 3 |
| A, B and F | 10 | 1.74 | 1 |
| **Shed requests stop waiting once a neighbour is sure** | **6** | **1.23** | **0** |

**The first five rules were aimed at the wrong thing.** The traces showed senders that flooded one line after another, so we tried to calm them ([the patch](spikes/growth-waits-for-news.patch) has A to D):

- **A.** Rates and copies grow more slowly while the way back has a queue, which delays the news.
- **B.** An accepted delay takes in no queue on the way back.
- **C.** No more Data leaves while 64 KiB have been in flight for 125 ms too long. The next cut then measured next to no rate, and left 284 kB waiting at 8 kB/s.
- **D.** A change of path does not hasten the rate. A test of recovery in `internal/link` then failed on one seed of eight.
- **E.** A backlog's loan ignores the queue on the way back.
- **F.** A neighbour's congestion supports a suspicion, and forbids excusing a delay.

The cause showed only when we listed each slow write's own attempts. Most had been refused by the leader twice, and were sent again with half of their time gone. A on top of the fix gave 3 cases and 1.16 s, which is too little for another rule.

The first form of the fix took "congested and not testing" for sure. That refused 800 to 3,400 requests in every case of a lossy climb, against at most 107 now and before.
