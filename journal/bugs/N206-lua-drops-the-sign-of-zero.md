# N206. A script's arithmetic gives 0 where Redis gives -0

**State:** fixed at level 5.

**Found by** a model tester, on 9e828116.

**How it showed.** With `a = -5`, `tostring(a * 0)` was `0`, and `1 / (a * 0)` had the wrong sign.

**Cause.** The virtual machine takes small whole numbers from a table, and -0 passes for one.

**Fix.** The hook that meters each instruction also looks whether it will give -0, and puts that in the register before the next. It reads the machine's private frame for this, so the program stops at its start if a new version of the interpreter changes those fields. Turning each operation into a call was rejected: at ten times the price, it would stop scripts that fit today.

A command gets `0` for it, as in Redis 8 and Valkey. Redis 7.0 passes `-0`, which would have made `INCRBY` by `n * -1` fail where it works today.

**Cost.** Prices are unchanged, but time is not. Endless loops reached the limit in 89 to 140 ms against 72 to 125, and one that makes nothing but -0 in 159 against 91. Those are the best of seven runs in one process.

**Test.** `TestConstantsAndZerosAreAsInLua` and `TestACommandGetsNoNegativeZero` in `internal/script`. The random programs in `internal/kv` no longer hide the sign.

A later tester saw 193 of 3,475 scripts differ from a newer Redis. The seven that it read concern the sign of a literal zero. That is not traced.
