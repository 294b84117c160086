# X50. Some mistakes in changes of members go unnoticed

**State:** partly fixed.

**How it showed.** [An outside test](../outside-test-of-rows-and-healing.md) saw the first. The pages on [adding groups](../adding-groups.md) and [joining](../joining.md) note the others.

**Cause.** A mistyped zone looks like a new one. Nothing records that a node was drained. A node with no file learns only of edits that a running node has seen.

**Fix.** A join is refused if its peer address is of another family than every other node's.

**Left to try.** Ask for a flag before a join adds a zone, and record drained nodes in the register.

**Test.** `TestAJoinWithTheOtherFamilyOfAddressesIsRefused`. `TestAJoinWithAMistypedZoneIsRefused` is expected to fail.
