# X54. Tests of real processes fail on a machine that stalls

**State:** open.

**How it showed.** [The page on the gate](../gate.md) has the runs.

**Cause.** The promises are about time, and the check measures only stalls that reach the checker or a run queue.

**What was tried.** An error is excused by a measured stall. A draft that excused any twenty errors was less strict, and was dropped.

**Left to try.** Have the nodes report their own stalls to the check.

**Test.** `test/promises`, which is not marked.

**Margins that were measured.** All 24 schedules of the gate's `promises` job passed on two cores, one at a time, with stalls of up to 115 ms. In five of them some answer took 2.87 to 2.89 s, so a stall of 120 ms at such a moment would fail them.
On two cores that other tests also filled, `TestAddBalanceAndDrain` failed once, for round trips of over 100 ms. So did `TestATransactionOfTooMuchWorkIsRefused` under the race detector, with `UNKNOWN`.
With those cores to itself it passed three times of three, and another client waited up to 0.8 s of the 2.5 s that a write has. Neither test was changed. [The page on the gate](../gate.md) lists the hazards that were removed.

**What a user would see.** Nothing. A developer may see `test/promises` fail as `STARVED`, or for a stall that it did not measure.

**What it takes, and how often.** The machine is short of processors. `TestThreeEmpty` needs over two under the race detector.
