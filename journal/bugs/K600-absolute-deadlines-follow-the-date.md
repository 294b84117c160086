# K600. An absolute deadline is early or late if most wall clocks are wrong

**State:** open.

**How it showed.** It is what remains of [K25](K25-three-clocks-jump-ahead.md), [N200](N200-slewed-clocks-expire-keys.md) and [K400](K400-rebooted-voters-follow-two-slow-clocks.md), now that relative TTLs [count elapsed time](../ttl-clock.md).
A key with `PXAT` goes early if most clocks are ahead as a majority reboots, or gain slowly. It goes late, until `accept-clocks`, if they are all rightly stepped ahead. A TTL that was set before `finalize` is such a deadline too.

**Cause.** Only a wall clock can say whether a date has come. Those three files give the pairs of runs that look alike to every node, and one of each pair must go wrong.

**What was tried.** [The TTL clock](../ttl-clock.md#options) says why such a deadline is not converted as it is written, and what happens without the steady time.

**Test.** `TestAJumpWithinAPowerCutEndsNoAbsoluteDeadline` and `TestARightStepOfAllClocksDelaysNoAbsoluteDeadline` in `internal/core` are expected to fail.
So are the two tests of `latedates_test.go`, which keep N200's and K400's ceilings on lateness, of 3 s and 9 s.

**What a user would see.** Keys with absolute deadlines expire early for good, or late until `accept-clocks`. So do TTLs that were set before `finalize`.

**What it takes, and how often.** Early: most of a group's wall clocks are ahead when a majority reboots and hears no two nodes that stayed up, or they gain under 0.1%. Late: they are all rightly stepped ahead, or a majority reboots beside clocks that stood still. No fix is possible.
