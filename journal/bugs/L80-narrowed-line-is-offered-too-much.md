# L80. A line that was narrowed is still offered too much after five seconds

**State:** open.

**How it showed.** Once, in `TestDoctorTellsAFullLineFromALossyOne`, in the full run on `b119a3b9`. The host withheld about a tenth of the processor time in those minutes.
Five seconds after a line was narrowed to 2 Mbit/s, its zone still sent 3.1 Mbit/s into it, and 62% was lost. The test allows under 3. `doctor` named both faults rightly.

It did not show in 24 further runs on four crowded cores, where the most was 2.3 Mbit/s. The simulator shows it, with the same load and with each node paused for a tenth of the time: 51 of 400 cases offer over 2.5 Mbit/s in some second from the fifth to the eighth.

**Cause.** Traces of those cases show four ways in which a link forgets that its line is full. The letters name the trial fixes below.

- **J.** The cuts drain the queue, and a neighbour's burst refills it between two packets. The link takes that for a longer route, and undoes its cuts.
- **W.** That also multiplies the window by the ratio of the delays, once from 32 KiB to over 2 MiB. A quicker packet undoes the mistake about the delay, but not the window.
- **R.** A link accepts the full buffer's delay while it loses half its packets, and learns that loss as random. This is what is left of [L18](L18-full-buffer-taken-for-a-longer-route.md).
- **A.** Two seconds after the last proof, the queue itself makes the line seem slow, and its delay is excused as foreign. The copies return. One case then offered 16.7 Mbit/s.

Some cases show none of these. In the one that was read, the loans that the pacer makes to backlogs were large. Which cause the real run had is not known.

**Attempts that failed.** Each was closed with one more condition. The table counts the cases over 2.5 Mbit/s, and in brackets those of 3 or more.

| Fixes | Cases 0 to 199 | Cases 200 to 399 |
| --- | --- | --- |
| None | 25 (11) | 26 (14) |
| A | 24 (12) | |
| W | 17 (4) | |
| J, W | 14 (8) | |
| J, W, A | 10 (7) | 16 (8) |
| All four | | 10 (6) |

[The patch](../spikes/full-lines-are-not-forgotten.patch) has all four, and has not landed. It only halves the bug. R and A also make a false proof last longer, which is [L1](L1-line-with-room-taken-for-full.md), and that was not measured.

**A second attempt cured it, and did more harm.** [That patch](../spikes/surely-full-lines.patch) has one idea: a link with proof, whose node has seen a long queue drop a fifth of its packets, is *surely* full.
It then believes no jump, excuses no delay, and cuts without hesitating. Its rate grows past what fitted only while it is in use. That closes a fifth cause: an idle link's rate grew to six times the line's, and a paused host then spent it at once.

| | As it is | With the patch |
| --- | --- | --- |
| Cases of this bug | 29 of 200, up to 5.3 Mbit/s | 1 of 150 other cases, at 2.8 |
| Seeds of `TestABurstThatAMajorityCanCarryCostsNoWrite` that fail | 7 of 16 | 5 of 16, with the test's own |
| Requests that fail in [L46](L46-refusals-send-clients-across-a-full-line.md)'s staging, in ten cases | 20 to 31%, mean 25 | 19 to 37%, mean 28 |

Five more forms began 2 s later, and most left out one or two of the rules. They failed a mean of 28 to 31% of those requests, in eight cases each. The likely reason is that nodes which give way properly leave the line to clients that do not.
Failed requests are worse than dropped packets, so the patch has not landed. It should be tried again once L46 is fixed.

The middle row also shows that the burst's test passes by the luck of its seed.

**Test.** `TestLateHostsDoNotFloodANarrowedLine` in `internal/sim` is marked as expected to fail. It allows 18 of 60 cases, which may offer a mean of three times the line's rate. Eight do so now. The doctor's test is not marked, and is part of the gate.

**What a user would see.** A line that is too narrow loses over half of its packets for seconds.

**What it takes, and how often.** It was seen with large writes on hosts that were short of CPU. A link then takes the full buffer for a longer route. One simulated case in eight shows it.
