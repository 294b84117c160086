# U242. The rewriter's fixes refused a few scripts that the last release ran

**State:** fixed. It was never released.

**Found by** a model tester.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A `while` of 700,000 turns was too much work at level 5. | Every loop got the guard against a misdirected jump. | Only a condition that can begin with a jump gets it. |
| A `for` with variable bounds among 194 locals did not compile. | The bounds were first put in three more locals. | One helper takes them all, and hands them to the loop. |
| `(1/0 and a) < f()` read `a` late, and `(2^2 and a) - f()` early. | The rewriter took any arithmetic on numbers for a constant, but no `%` or `^`. | It folds them as Lua does. |
| Before `finalize`, `SCRIPT LOAD` refused `'\303'`. | A node judged by level 5 alone. It also understated such a script's price to the leader. | It goes by the newest level at which the script compiles. |

**Cost.** A node does not know which group will run a script. So after `finalize` an escape above `\255` is refused by `EVALSHA`, and not by `SCRIPT LOAD`. A condition with a literal before an inner `and` or `or` still pays for the guard.

**Test.** `levels_test.go` in `internal/script`. 15,000 random programs gave the same replies as Redis.
