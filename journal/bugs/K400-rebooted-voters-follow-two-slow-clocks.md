# K400. Voters that reboot take the time of two wrong clocks

**State:** partly fixed.

**Found by** a model tester, on real processes. It came with the fix of [K25](K25-three-clocks-jump-ahead.md) for a bare majority, and was never released.

**How it showed.** Two clocks had long been 8 s behind. One or three of the others rebooted, and a minute later a key of 1 s lived 3.1 s. Keys are late, by up to the two clocks' error, and never early.

**Cause.** A voter that has booted believes two survivors that agree. A clock that drifts, or has been wrong for a thousand times its error, is its node's steady time too.

**Fix.** Survivors count only if the voters that have booted are a majority. The tester's script for one reboot then passed, in one run, and that of K25 still did, in three.

**What is left** is a reboot of all three right ones. `doctor` then reports a jump, and `accept-clocks` ends it. K25's loss was judged worse than these late keys, so its fix stays.

**Left to try.** A node whose steady time was behind its group's need not offer itself as a survivor. That takes a new flag in the heartbeat, and must allow for a log that is ahead.

**Test.** Without the fix, `TestOneVoterThatRebootsFollowsNoTwoSlowClocks` in `internal/core` failed with `the leader reports a jump of 7.968559607s, want 0s`. `TestThreeVotersThatRebootFollowNoTwoSlowClocks` is expected to fail. Both are simulated.
