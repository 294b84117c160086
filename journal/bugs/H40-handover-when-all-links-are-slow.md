# H40. A leader hands over for poor paths when every voter's are as poor

**State:** fixed.

**How it showed.** On saturated cores the lab's `retry-at-once` changed more leaders than its one kill needs. They come in eights, since a node gives up all the groups that it leads.
[The runs](../leaders-on-saturated-cores.md) gave `poor-paths` as the reason. In one on two cores, `n12` handed over to `n14` for `poor-paths`, and 150 ms later `n14` handed over to `n12` for the same reason.

**Cause.** `checkPaths` in `guard/fitness.go` hands over only to a voter that is `Preferred`, which means that its own paths are sound. But the news that it no longer is must cross the same slow links.
The leader acts after half a second of trouble, or sooner in a second spell. If the delay has passed that by then, it acts on what the voter said before the trouble began.
The simulator shows that.

Real processes showed a second cause. When processors are short the leader's round trips really are the longest, since it has the most packets. But that follows the lead wherever it goes.

The links are then slower than promise 5 allows, so no promise is broken. The group pays for an election just when one is slowest.

**Fix.** The leader waits until its successor has answered a heartbeat from about the start of the trouble, for two seconds at most. And a path that starvation has slowed
[does not make a voter `Preferred`](../../internal/guard/starvation.go). [The journal](../overload-on-few-cores.md) has what each gains by itself.

**Cost.** A handover that is needed can come up to 1.85 s later, if the round trip to the successor is over 150 ms. While hosts are starved and a majority's links have also slowed by over 100 ms,
a leader that half works stays until it loses its support or its entries stop.

**Test.** `TestADelayThatAllLinksShareCausesNoHandover` showed the bug in 20 of 20 cases, as it did at `1cc2049` and at `3f89889`, and now in none of 40.
`TestAStarvedLeaderHandsOverOnlyIfOtherPathsHaveNotSlowed` is for the second cause. Each fails without its half of the fix.

**Review.** None yet.
