# S302. A burst of read-only scripts held other clients for seconds

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it too.

**How it showed.** Forty connections each sent 256 `EVAL_RO` of 30,000 steps. Other clients' `GET` and `SET` then waited up to 2.3 s, and some got `TRYAGAIN`.

**Cause.** Each script was too cheap to need a permit, and only scripts in the log were paced. So thousands stood in the state machine's queue before it was found to be late.

**Fix.** Scripts that only read get a fifth of the time over which they arrived, and a burst of 50 ms. The rest wait for permits. Half of the time was tried first, and left waits of 0.8 and 1.4 s, probably because a unit takes longer on busy cores.

| Five nodes on two cores | Others' longest wait, s | Scripts refused, of 10,240 |
| --- | --- | --- |
| Before, two runs | 2.0, 2.3 | 8,586, 8,505 |
| After, three runs | 0.55, 0.63, 0.55 | 9,493, 9,746, 8,710 |

**Cost.** More of such a burst is refused, and cheap read-only scripts wait among slow ones.

**Test.** `TestABurstOfSlowReadOnlyScriptsWaitsForPermits` in `internal/core`.
