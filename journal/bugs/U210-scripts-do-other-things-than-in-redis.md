# U210. Some scripts stored other data than they do in Redis

**State:** fixed at level 5.

**Found by** model testers, on 9e828116.

**How it showed.** `while (false and 0 or n) ~= 3 do` ran once in place of three times, or ran earlier statements again. `t[n] = take()`, where `take` raises the local `n`, used the old `n`. `getmetatable(_G)` was nil, `"\300"` became a comma, and `--[=== heading` did not compile.

**Cause.** gopher-lua misdirects a jump back to another jump, and the rewriter guessed from a condition's form whether it began with one. The rewriter also copied operands from left to right, where Lua leaves a local in its register until the operation. The existing random programs kept to what Lua's manual defines, so they could not see that.

**Fix.** Every `while` begins with an instruction that is no jump, so there is no guess. The rewriter knows which names are locals, and reads each when Lua does: in operators, constructors and assignments. `_G` has Redis's metatable, and a pass before the scanner respells what that would misread.
The cache of compiled scripts is kept for each level. The price of compiling is the same at both, since a node writes it into a request without knowing the group's level.

**Found on the way.** An upvalue in `t.x = f()` was read too late. `true and n` is a bare local to Lua. The new random programs then showed two more: in `t[f()], t = ...` the first fix copied `t` before the call and not after it, and a numeric loop converted one control before it worked out the next.

**Cost.** One more instruction in each turn of a `while`.

**Later.** [U242](U242-level-five-stops-scripts-that-ran.md) mends what this fix broke, and [N206](N206-lua-drops-the-sign-of-zero.md) what it left.

**Test.** `testdata/lua/mended.lua` and `TestRandomScriptsDoTheSameAsInRedis` in `internal/kv`, both against a real Redis. `TestTheFourthLevelKeepsItsFaults` in `internal/script` holds the old level.
