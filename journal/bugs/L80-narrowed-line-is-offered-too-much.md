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

**Test.** `TestLateHostsDoNotFloodANarrowedLine` in `internal/sim` is marked as expected to fail. The doctor's test is not marked, and is part of the gate.
