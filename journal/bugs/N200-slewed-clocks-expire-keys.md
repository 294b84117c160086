# N200. Clocks that are slewed ahead, or jump by little, expire keys early

**State:** fixed.

From level 6 a relative TTL [counts elapsed time](../ttl-clock.md), and the mark is off `TestClocksThatGainNoMoreThanOscillatorsMayExpireNoKey` and `TestAMinorityOfFaultyMonotonicClocksMakesNoKeyLate`. For absolute deadlines, see [K600](K600-absolute-deadlines-follow-the-date.md). The rest of this file is about the levels before.

**How it showed.** [K25](K25-three-clocks-jump-ahead.md) and its reviews name these forms. In the simulator three wall clocks gain 5 s in a minute, in steps of 10 ms. A key that was set with `EX 63` is then gone after 60 s. The test stages only that form.

**Cause.** A node's steady time leaves out only the jumps that it can see. It follows a step of under 30 ms, and allows its monotonic clock an error of 3% over a pause.

**Fix.** A jump is now whatever drift cannot explain over *any* span, and not only between two readings (`jumpFinder`). So steps add up, and a slew of over 3% is held against from its start. Chrony slews by up to a twelfth.
Linux slews its usual monotonic clocks along with the wall clock, so a node now reads the raw one, and adds the time suspended. That also keeps a slew out of leases.
No real slew was staged, since that would change the clock of a shared host.

**The allowance is now a thousandth,** and was 3%. That figure is for leases, and a sound raw clock needs far less: `ntpd` cannot follow one that is out by over 0.05%. So a slew of 0.25% is held against, and so is a jump of 1.1 s within a stop of 40 s.

For a while a *loss* kept its 3%, so that fast oscillators would make no key late. That rested on a wrong guess, that to follow a slow loss makes no key early. A model tester had three clocks lose 2 s at 2.5% and then put them right,
and a lock of 2.5 s ended after 0.54 s. The allowance is now the same both ways. `TestClocksThatLoseSlowlyShortenNoTTL` failed before that, with `n1 answered ["EXISTS" "lock"] with ":0\r\n"`, and the tester's script passes, in one run.

**What is left has no fix.** Take a run in which the oscillators are 0.08% slow and the wall clocks are right, and one in which the oscillators are right and the wall clocks gain 0.08%. Every node makes the same readings in both.
Every real oscillator is a little out, so with no allowance the first run is that of about half of all sound clusters, and their keys would be later by the day, for ever. Any allowance leaves the slews under it. A smaller one than this
would take in oscillators that time services accept. A jump of under a thousandth of a pause, or a last step that leaves under a thousandth of a wrong spell, ends in the same readings as the first run too.
So does a step of under 30 ms, until such steps add up.
A loss of under a thousandth, or one that has stood for a thousand times its size, is followed likewise. If it is then mended, a life that began meanwhile can be short by the whole loss.
Absolute deadlines are early by the whole error.

**Cost.** A second system call for each reading of the clock. A right slew of most clocks is held against if it is over 0.1%, as a right step is.
If most of a group's oscillators are out by over 0.1%, its keys are later by the day. `doctor` reports that as a jump, and `accept-clocks` ends it only for a while, so such machines must be replaced. Up to 3% used to do no harm.
A minority of oscillators that are that *fast* makes keys late only while the group has no majority without them, since they look like wall clocks that lose.

**Test.** `internal/core/slew_test.go`. With 3%, `TestClocksThatAreSlewedSlowlyExpireNoKey` and `TestASmallJumpWithinALongStopExpiresNoKey` failed with `n1 answered ["EXISTS" "offer"] with ":0\r\n", want ":1\r\n"`. They are simulated, and so repeat exactly.
A model tester's script for the jump within a stop lost its key on real processes before the fix, and kept it after, once each. `TestClocksThatGainNoMoreThanOscillatorsMayExpireNoKey` shows what is left, and is expected to fail.

**A second reader,** a model, tried to break the argument, and could not. If only three wall clocks gain, the other two agree with all five oscillators, which looks like evidence.
But those are also the readings of three right clocks, five oscillators that are a little slow, and two machines with no time service, and in that run keys must be on time.
