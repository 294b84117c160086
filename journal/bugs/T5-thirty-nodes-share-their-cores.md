# T5. Thirty nodes under the race detector share their cores with other clusters

**State:** fixed.

**How it showed.** `TestTheLabsDashboardInjectsAndHealsFaults` failed under the race detector, on four cores that it shared with another cluster and a build: after 95 s a group had no leader. Alone on those cores it passed in 18 s.

**Cause.** The test asks about the dashboard, and nothing about load, but it ran beside other tests' clusters, and its thirty nodes were starved.

**Fix.** It runs alone (`71804b0`). This mends only the test. Nodes that are starved of processor time can still fail to elect a leader.

**Cost.** The package takes about 20 s longer.

**Test.** `GOFLAGS=-race HOLDFAST_FULL=1 go test ./test/operations -run TheLabsDashboard`. It passed on six cores in 19 s. The failure was seen once, and was not staged again.

**Review.** A second model read the change, which removes one line and no check.
