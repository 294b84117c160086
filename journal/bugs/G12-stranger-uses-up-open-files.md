# G12. A stranger stops a node by using up its open files

**State:** fixed.

**How it showed.** With a limit of 1,024 files, silent connections on both ports, and an ordinary load on 120 groups, the node exited with
`too many open files` after about 25 MiB of writes.

**Cause.** The shares did not add up. The ports could take three quarters of a small limit, while Pebble kept up to 1,800 tables open.

**Fix.** `e59379e`. The reserve is 5,120 files. Of a small limit, clients get a quarter, HTTP an eighth, and Pebble's cache a quarter. The
rest is slack, because Pebble holds more tables than it is told to. So the margin is measured, and is no proof.

**Cost.** Fewer clients under a low limit: 256 where there were 512, at 1,024 files. The unit in `deploy` has a limit at which nothing
changes.

**Test.** `go test ./internal/server -run FullPorts`, which was seen to fail without the fix. The first reproduction was run again: the node
was running after 1,587 MiB, with at most 260 tables open.

**Review, by a model.** Two readers who did not write the fix found that the shares add up. `151a325` keeps the test's ports from those of outgoing
connections. Suspected, and not tried: an evicted connection keeps its file until its reader has had its turn to parse, so behind a long
line a flood might pass the limit on connections.
