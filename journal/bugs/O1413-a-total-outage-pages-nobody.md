# O1413. When every node is down, nobody is paged

**State:** fixed.

**Found by** a tester, which was a model, with Prometheus and real nodes of 0.5.0.

**How it showed.** After 200 s with all five nodes down, only the ticket `HoldfastNodeDown` fired. With three down, `HoldfastNoLeader` paged.

**Cause.** Every rule that pages needed a metric from a live node.

**Fix.** `HoldfastClusterDown` pages after a minute in which at least half of the targets fail their scrapes, or there is no target. That also covers certificates that all expire together.

**Rejected.** A page only when no node answers would stay silent while one spare lived.

**Cost.** It also pages if only Prometheus is cut off, or if the job has another name than `holdfast`.

**Test.** Two cases in `deploy/alerts_test.yml`.
