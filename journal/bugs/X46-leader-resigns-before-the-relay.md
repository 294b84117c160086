# X46. A leader resigns before its relay is in use

**State:** open.

**How it showed.** The script `route_patchy` [fails in 1 draw of 32](../scripts-and-timing.md). On `4b7d17db` it still failed in one of the seeds 1 to 32, which was 8; that run was not traced.

**Cause.** It was not traced beyond that.

**What was tried.** Nothing was tried.

**Left to try.** Trace that seed. A guess is that the leader's patience shortens with the delay sooner than the link's does.

**Test.** None is marked. `TestScripts/route_patchy` showed it with `-script-seed 8`.
