# U2. `upgrade` advises a way back that `finalize` has closed

**State:** fixed.

**How it showed.** After `finalize`, `upgrade --back` said "restart now", and the earlier program then exited on that node. After a `finalize` that was killed
once it had raised a directory, `upgrade` said "you can still go back".

**Cause.** `--back` compared the cluster's level only with the program that is left, which knows it. And `upgrade` took "not all raised" for "none raised".

**Fix.** Both look for any directory or group at the program's newest level. `upgrade` then says that there is no way back, also as `no_way_back` in its JSON, and `--back` refuses.
It cannot know the earlier program, which may be a patch of the same level. So it goes on if some node already runs another build of that level, or if the operator adds `--same-level`.

**Cost.** Going back from a patch needs that flag for its first wave. If the only raised directory is on a silent node, the advice is still wrong, but no wave then takes a node that shares a group with it.

**Test.** `go test ./internal/admin/upgrade -run TestTheWayBack`. `TestAClusterRollsFromTheLastRelease` asks on real processes.
