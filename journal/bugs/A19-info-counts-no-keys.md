# A19. `INFO` counts no keys

**State:** fixed.

**How it showed.** With keys stored, redis_exporter and `redis-cli --stat` reported zero.

**Cause.** `INFO` had no keyspace section, which in Redis means an empty database.

**Fix.** Once a second a node adds up the keys of the groups that it leads. Tools add up the masters' counts, and every node calls itself a master, so the count of all its replicas would have been five times too large.
Asking every group would have the fault of [K35](K35-dbsize-added-up.md), and would make `INFO`, which libraries send as they connect, fail with any one group.

Nothing counts the keys that have a life. redis_exporter reads the line's fields by position, so `expires` and `avg_ttl` are given, as -1. The exporter itself was not run.

**Cost.** A node that leads no group reports no keys. For about a second after a change of leader, the sum can miss a group or count it twice.

**Test.** `go test ./test/clients -run InfoCounts` adds up the counts of six real nodes.

**Review.** None yet.
