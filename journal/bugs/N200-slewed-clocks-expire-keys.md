# N200. Clocks that are slewed ahead, or jump by little, expire keys early

**State:** open.

**How it showed.** [K25](K25-three-clocks-jump-ahead.md) and its reviews name these forms. In the simulator three wall clocks gain 5 s in a minute, in steps of 10 ms. A key that was set with `EX 63` is then gone after 60 s. The test stages only that form.

**Cause.** A node's steady time leaves out only the jumps that it can see. It follows a step of under 30 ms, and allows its monotonic clock an error of 3% over a pause.

**What was tried.** Nothing was tried for these forms.

**Left to try.** A node could add up small steps, and hold against their sum. That cannot help where the time service slews the monotonic clock too, unless the node also reads a clock that is never slewed.

**Test.** `TestClocksThatAreSlewedAheadExpireNoKey` in `internal/core` is expected to fail.
