# A1011. The Go client cannot settle some writes

**State:** fixed.

**Found by** a tester, which was a model, on real processes.

**How it showed.** `Settle` gave `ErrUnknown` for ever if the write's recorded reply was `BUSYGROUP`, `NOGROUP` or a script's own error, or if the user's `acl` lacked `LPOP`.

**Cause.** It took only `ERR` and `WRONGTYPE` for recorded errors, and its harmless write is `LPOP key 0`.

**Fix.** It takes every error of a node for recorded, except those that can refuse an attempt. Rules allow `ONCE id LPOP key 0` to a user who may write that key, since any of its writes could use the ID up.

**Rejected.** A command of its own for settling would need a level.

**Limits.** A script's error that looks like a refusal still gives `ErrUnknown`. `Settle` needs `COMMAND GETKEYS`, which `+@connection` allows.

**Test.** `TestTheCompanionSettlesAWriteInDoubt` in `test/clients` and `TestAUserMaySettleTheIDOfAnyKeyThatItMayWrite` in `internal/gateway` failed before the fix.
