# K604. A slew of all the wall clocks lets a leader with a fast oscillator shorten TTLs

**State:** fixed.

**How it showed.** Case 33 of `TestRelativeTTLsKeepTrueTime` ended a key 8 ms early, once other timing had changed. It came with [the TTL clock](../ttl-clock.md), and was never released.

**Cause.** A voter confirmed the leader's count by whichever of its two clocks had gained more. So wall clocks that were slewed ahead confirmed an oscillator that was 2% fast.

**Fix.** A voter confirms it by its monotonic clock. Its wall clock only bridges a restart.

**Cost.** TTLs now stand still while most voters are frozen, even if the leader is not.

**Test.** Without the fix, `TestASlewOfAllClocksLetsNoFastLeaderShortenATTL` in `internal/core` found the keys gone before their time.
