# X50. Some mistakes in changes of members go unnoticed

**State:** open.

**How it showed.** [An outside test](../outside-test-of-rows-and-healing.md) saw the first. The pages on [adding groups](../adding-groups.md) and [joining](../joining.md) note the others.

**Cause.** A mistyped zone looks like a new one. Nothing records that a node was drained. A node with no file learns only of edits that a running node has seen.

**What was tried.** Nothing was tried.

**Left to try.** Ask for a flag before a join adds a zone or a family, and record drained nodes in the register.

**Test.** None.
