# N200. Clocks that are slewed ahead, or jump by little, expire keys early

**State:** partly fixed.

**How it showed.** [K25](K25-three-clocks-jump-ahead.md) and its reviews name these forms. In the simulator three wall clocks gain 5 s in a minute, in steps of 10 ms. A key that was set with `EX 63` is then gone after 60 s. The test stages only that form.

**Cause.** A node's steady time leaves out only the jumps that it can see. It follows a step of under 30 ms, and allows its monotonic clock an error of 3% over a pause.

**Fix.** A jump is now whatever drift cannot explain over *any* span, and not only between two readings (`jumpFinder`). So steps add up, and a slew of over 3% is held against from its start. Chrony slews by up to a twelfth.
Linux slews its usual monotonic clocks along with the wall clock, so a node now reads the raw one, and adds the time suspended. That also keeps a slew out of leases.
No real slew was staged, since that would change the clock of a shared host.

**What is left.** Monotonic clocks are allowed to be 3% slow. Take a run in which they are 2.5% slow and the wall clocks are right, and one in which they are right and the wall clocks gain 2.5%. Every node makes the same readings in both.
Keys must go on time in the first, so they go early in the second. A jump of under 3% of a pause, or a last step that leaves under 3% of a wrong spell, ends in the same readings as that first run too.
Absolute deadlines are early by the whole error.

**Left to try.** A model tester pointed out that a sound raw clock drifts by under 0.1%, so the allowance could be 30 times smaller. Only the part under that has no fix.
With it, machines whose oscillators are slower than that would make every key later by the day, until an operator accepts the clocks.

**Cost.** A second system call for each reading of the clock. A right fast slew of most clocks is held against, as a right step is.

**Test.** `internal/core/slew_test.go`. `TestClocksThatAreSlewedSlowlyExpireNoKey` shows what is left, and is expected to fail.
