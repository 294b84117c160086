# A208. Clients that wait for a stopped group make healthy groups lose messages and refuse requests

**State:** fixed.

**How it showed.** A model tester stopped one group while 10,000 drivers waited on its keys at one node. A subscriber of another, healthy group silently lost 79 of 450 messages. With 4,000 drivers, `BLPOP` of a list
that was not empty got `TRYAGAIN`. Apart from that, one client that retried a write of 4 MB at the stopped group had half of the healthy group's writes of 100 KB refused.

**Cause.** Two limits were shared by all groups, and a request to a silent group keeps its place for 2.5 s. All looks had one queue, with 1,024 under way. And the last large request may overfill the window, even all of it.

**Fix.** Each group has its own queue of looks, and its share of the limit whatever the others have taken. The window leaves out a group that is stuck.

Counting each group for at most its share of the window would have let three requests of 8 MiB out at once, with no fault. A limit of 1,024 looks for each group would have let 120 groups fill the origin.

**Cost.** Up to 2,048 looks may be under way. A healthy group's large write can still wait for about a second, until the other counts as stuck.

**Test.** `TestClientsThatWaitForASilentGroupDelayNoneOfAnother` and `TestALargeWriteToASilentGroupKeepsOutNoneToAnother` in `internal/sim`. The three scripts pass.
