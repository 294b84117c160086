# R2. A slow follower starves a healthy one of its zone

**State:** fixed.

**How it showed.** In the simulator a zone with two voters returned while one more voter was down. The first to return had a poor link. Writes ended as `UNKNOWN` for 44 s, and the healthy
follower was sent nothing in that time.

**Cause.** While a needed follower waits, the others of its zone get nothing. The needed one is whichever is furthest on, so the healthy one could never overtake it.

**Fix.** A voter goes on while its own group waits for a follower that is far behind (`59c2514`).

**Cost.** Two such voters share a narrow line, so the first commit can take twice as long. Other groups' followers in that zone are still held back.

**Test.** `go test ./internal/sim -run TestASlowFollowerDoesNotStarve`, which is also the first reproduction. It was seen to fail with the fix reverted.

**Review, by a model.** A review found it sound, since it changes only the order of sending.
