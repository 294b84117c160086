# H1104. With the relay off, keys stay lent while the lender's leader has no link to the home

**State:** fixed, with no level.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it showed.** Both groups were whole, and the lender's followers reached the home. A client's node was killed. Its keys were still lent 20 s later, and the leader refused new loans to that home.

**Cause.** Only the leader asked the home about an overdue loan, and only over its own links.

**Fix.** Followers settle loans and outcomes too, after twice the leader's wait. Cancel and Return are safe from any node and at any time, so a follower that lags can only waste a request.

| Option | Objection |
| --- | --- |
| Send the leader's requests for other groups through its followers | It is a second relay, where the operator has turned the first off. |

**Cost.** While a home is down, five replicas ask about each of its loans where one did.

**Test.** `TestLoansEndThoughTheLendersLeaderCannotReachTheHome` in `internal/sim`.
