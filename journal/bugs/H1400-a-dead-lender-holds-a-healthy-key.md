# H1400. A group that is down holds up a key of a healthy group

**State:** partly fixed.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** All of group 1's nodes were down. Twenty clients retried an `MSET` whose home and one shared key were in group 0, and whose third key was in group 1.
Of 23 reads and writes of the shared key, 7 got `TRYAGAIN`, and the median wait was 1 s. The guarantees say that only keys which are lent to a group with no majority wait.

**Cause.** All Lends go at once, and nothing is given back until the last has ended (`borrow` in `loan/borrower.go`). So each doomed command holds the healthy key until the Keeper's patience ends.

**What has changed.** Since the fix of [H964](H964-a-starved-survivor-and-a-dark-zone.md), a node soon refuses all but one of its requests for a silent group at once, so such commands no longer queue for the key.
The same load then failed none of 442 requests in three runs, with medians of 2 to 7 ms. With only that fix taken out, 8 of 23 failed again.

**What is left.** The first such command at a node, and then one at a time, still waits for the dead group with its other keys lent. A read of one waits 0.6 s in the simulator, however long the group has been down.

**What to try.** Refuse the command before any Lend if the node has found one of its groups silent. Give back at the first failure.

**Test.** `TestALenderThatIsDownHoldsNoKeyOfAHealthyGroup` in `internal/sim` is expected to fail.
