# N220. Recorded hellos keep apart two nodes that can meet only through a relay

**State:** open.

**How it showed.** The fix of [G16](G16-recorded-hellos-keep-a-node-out.md) left it. On a simulated network, a restarted node had not heard its peer after ten seconds. It did once the replaying stopped.

**Cause.** The tickets that let a live caller pass the recordings take only the direct link.

**What was tried.** Nothing was tried for this form.

**Left to try.** Send a ticket back by the way that its hello came.

**Test.** `TestRecordedHellosCannotKeepApartNodesThatNeedARelay` in `internal/link` is expected to fail.
