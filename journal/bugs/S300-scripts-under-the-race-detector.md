# S300. Under the race detector, one script held its group for seconds

**State:** fixed.

**Found by** the full run. It came with the fix of [N206](N206-lua-drops-the-sign-of-zero.md), and was never released.

**How it showed.** In `.ci/run 'race_clients -run TestHostileScripts'` an ordinary write ended as `UNKNOWN`, on eight cores too. Nodes without the detector were not affected.

**Cause.** A write waits for the one costly script that is ahead of it in the log. N206's hook reads the interpreter's frame before every instruction, through four unsafe pointers, and the detector checks each of them.
These are the milliseconds that a script took to reach the limit, in one run each:

| | No detector | Detector, level 4 | Detector, level 5 | No checks of pointers | Nor of the hook |
| --- | --- | --- | --- | --- | --- |
| `while true do end` | 46 | 903 | 2,179 | 1,478 | 575 |
| An endless numeric loop | 70 | 1,272 | 2,497 | 2,154 | 1,081 |
| Endless tail calls | 70 | 1,914 | 2,792 | 2,340 | 1,604 |

**A wrong guess.** [U212](U212-bullmq-stops-at-a-backlog.md) was suspected. It extends only the work of commands, and the scripts that failed the test run one.

**Fix.** The hook is left out of the detector's checks. It changes only its own run and that run's interpreter, whose instructions are still checked. So each of these scripts is quicker under the detector than it was at level 4.

**Cost.** None for a node without the detector. The test still needs a core for each of its five replicas: on two cores, five runs of 1.6 s cannot end within a write's three seconds, and it fails there as before.

**Test.** `TestHostileScripts` in `test/clients`, under the detector. It is unchanged, and passed with the rest of `race_clients` in one run on eight cores.
