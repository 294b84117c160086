# H1401. A home that is down uses up a healthy group's loans

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** Among 21 nodes, group 0 stopped just as 14,400 pipelined `MSET`s arrived that borrowed from group 1. In 3 of 6 bursts, group 1 was left with 8,192 loans.
With no load at all, it then refused an `MSET` of two fresh keys of its own. A burst of 3,600 left it room. Commands in one slot go on.

**Cause.** The limit on open loans is for the whole group (`isFull` in `kv/loans.go`), and a Keeper finds a home silent only after two patiences.

**What to try.** Have the leader refuse a Lend while that home's group has a large share of the limit. That needs no level. Nothing was tried.

**Test.** `TestOneHomeCannotUseUpALendersLoans` in `internal/loan` is expected to fail.
