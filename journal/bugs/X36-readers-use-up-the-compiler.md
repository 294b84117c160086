# X36. A user who may only read can keep other users' scripts from compiling

**State:** open.

**How it showed.** [The page on scripts](../scripts.md) notes it. In the test, a flood of `EVAL_RO` gets a short `EVAL` refused.

**Cause.** All users share one budget for compiling, one reserve for short scripts, and one cache.

**What was tried.** That reserve was the fix for a flood of long scripts. Nothing was tried for short ones.

**Left to try.** Give each user a share of the budget.

**Test.** `TestAFloodOfShortScriptsThatReadKeepsOutNoScriptThatWrites` in `internal/gateway` is expected to fail.
