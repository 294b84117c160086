# A1001. A watched transaction runs twice under one ID, or runs after it aborted

**State:** fixed.

**Found by** a tester, which was a model, on real processes. A review, also by a model, added the script with no key.

**How it showed.** A client sent `WATCH {a}stock; MULTI; ONCE id INCR {b}orders; DECR {a}stock; EXEC`, and lost the reply. It settled the ID as the manual says, and sent the commands again with no `WATCH`. They ran again, every time.
ioredis makes that resend by itself. A script with no key did the same within one slot, since 0.4.0.

**Cause.** A `WATCH` made its slot the home, and the same commands without it had the slot of their first key. IDs and the notes of open watches are kept by home.

**Fix.** `EXEC` answers `CROSSSLOT` where the two homes differ and a resend must be recognised: under `ONCE`, and for a write of ioredis. Every transaction that still runs has the home that 0.5.0 gave it, so each stored ID is still found.
It needs no level. [The decision](../one-home.md) has the other options.

**Limits.** A node of 0.5.0 still takes the form, so a program should be changed before the upgrade. If ioredis loses the `CROSSSLOT` itself, its resend runs once, unguarded, as in [A1](A1-resent-exec.md). That takes a program whose every other such `EXEC` fails.

**Cost.** Such a program must queue a key of the watched slot first.

**Test.** `TestAResendHasTheHomeOfItsWatchedTransaction` in `internal/gateway/session` failed before the fix. The tester's script for ioredis passes. That for settling can no longer stage the bug, since its first `EXEC` is refused.
