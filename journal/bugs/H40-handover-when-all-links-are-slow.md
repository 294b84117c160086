# H40. A leader hands over for poor paths when every voter's are as poor

**State:** open.

**How it showed.** On saturated cores the lab's `retry-at-once` changed more leaders than its one kill needs. They come in eights, since a node gives up all the groups that it leads.
[The runs](../leaders-on-saturated-cores.md) gave `poor-paths` as the reason. In one on two cores, `n12` handed over to `n14` for `poor-paths`, and 150 ms later `n14` handed over to `n12` for the same reason.

**Cause.** `checkPaths` in `guard/fitness.go` hands over only to a voter that is `Preferred`, which means that its own paths are sound. But the news that it no longer is must cross the same slow links.
The leader acts after half a second of trouble, or sooner in a second spell. If the delay has passed that by then, it acts on what the voter said before the trouble began.
The simulator shows that. That it also explains the lab's exchange is inferred from the logs.

The links are then slower than promise 5 allows, so no promise is broken. The group pays for an election just when one is slowest.

**Fix.** None is made. The leader could wait for a state that the voter has confirmed since the trouble began, much as `betterDisks` waits for the answer to a poll. That delays by a slow round trip
each handover that is needed, and [K85](K85-leader-fails-by-degrees.md) and [L7](L7-late-fall-misses-the-deadline.md) have no time to spare. So it needs the long sweeps.

**Test.** `go test ./internal/sim -v -run AllLinksShare` is marked as expected to fail. With `-cases 20` all 20 show the bug, as they do at `1cc2049` and at `3f89889`.

**Review.** There is no fix to review.
