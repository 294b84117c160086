# N206. A script's arithmetic gives 0 where Redis gives -0

**State:** open.

**How it showed.** A model tester saw it on `9e828116`, and the fix of [U210](U210-scripts-do-other-things-than-in-redis.md) left it. With the argument -5, `tostring(tonumber(ARGV[1]) * 0)` gives `0`.

**Cause.** The virtual machine keeps small whole numbers in a table, which has one zero.

**What was tried.** Nothing was built. Keeping the sign in the rewriter would turn every operation into a call, at about ten times its price.

**Left to try.** Mend that table in the interpreter, behind a new level.

**Test.** `TestAScriptsArithmeticKeepsTheSignOfZero` in `internal/core` is expected to fail.
