# L80. A line that was narrowed is still offered too much after five seconds

**State:** open.

**How it showed.** Once, in `TestDoctorTellsAFullLineFromALossyOne`, in the full run on `b119a3b9`. The host withheld about a tenth of the processor time in those minutes.
Five seconds after a line was narrowed to 2 Mbit/s, its zone still sent 3.1 Mbit/s into it, and 62% was lost. The test allows under 3. `doctor` named both faults rightly.

**Cause.** It was not traced. The symptom is that of [L18](L18-full-buffer-taken-for-a-longer-route.md), and it was also seen on a starved machine during the work on [T14](T14-doctor-calls-a-busy-host-full.md).
The test passed on `d48c9b1a`. Whether the later fixes of P40 and L47 made it more frequent was not measured.

**Test.** That test is not marked, and is part of the gate.
