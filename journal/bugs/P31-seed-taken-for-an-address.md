# P31. The promise check could not be given a seed

**State:** fixed.

**How it showed.** With `HOLDFAST_SEED` set, as the check's page says to, every schedule that runs an operator's command failed with `the seed 1:7200: lookup 1: no such host`.

**Cause.** Those commands had come to read a node's address from a variable of the same name, and inherited it. CI sets none, and so never saw it.

**Fix.** The check removes the variable from its environment once it has read it.

**Test.** Any run with a seed, such as `HOLDFAST_SEED=2 HOLDFAST_FULL=1 go test ./test/promises -run TestPromises/contract`. CI has none.
