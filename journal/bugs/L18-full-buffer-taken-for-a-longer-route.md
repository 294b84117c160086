# L18. A buffer that fills at once is taken for a longer route, and is then kept full

**State:** fixed.

**How it showed.** `TestDoctorTellsAFullLineFromALossyOne` failed in 8 of 70 runs. Seconds after a line had been narrowed to 2 Mbit/s, its zone still sent 3 to 6 Mbit/s into it, half of that resends.
The same load in the simulator did so in 29 of 150 seeds, counting those that offered over 2.5 Mbit/s in any second from the fifth to the eighth.

**Cause.** A burst from one link filled the buffer of 100 ms between two packets of a quieter one. To that link the delay had jumped, as it does when a route changes, so it accepted the delay as the path's own.
From then on it saw loss with no queue, learnt 60% as the line's random loss, and resent freely. Only a quicker packet could undo the mistake, and its own resends kept the buffer full.
An acceptance that follows cuts was on trial for two seconds, but one that came before any cut was not.

The first guess was the least rate that a backlog is given at an overflowing buffer ([L10](L10-sender-that-gives-way-alone-starves.md)). A trace showed that the flooding links had next to no backlog, and no pressure.

**Fix.** If the pacer is cut within two seconds of such an acceptance, the acceptance goes on the same trial. It is taken back if the loss has risen by a quarter of what was left.
A cut needs proof that the line is full. Putting every acceptance on trial was not tried: a link that turns slow and lossy at one moment would fail the trial, and lose its copies just when it needs them.

**Cost.** None was seen. Every seventh case of the sweeps on narrow lines passed before and after. One seed of the 150 still offers 3.0 Mbit/s for a second, after an acceptance that followed cuts.
A link that is fooled and is not cut within the two seconds is not helped.

**Test.** `go test ./internal/link -run FillsAtOnce`. Without the fix 2 of its 12 seeds send over 5 Mbit/s, and with it none sends over 2.0. On real processes the doctor's test then passed 30 runs of 30, with at most 2.1 Mbit/s. Before, 2 of 12 runs had shown 2.6 and 2.8.

**Review.** A model that had not written the fix read it, and found no fault. It changes only the pace of sending, so it can cost time but no answer. A route that turns both longer and lossier, and is cut within two seconds,
now goes on trial too; the reviewer did not stage that.
