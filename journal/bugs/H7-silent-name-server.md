# H7. A silent name server blocks starting and stopping

**State:** fixed.

**How it showed.** With five names, a start took 50 s and SIGTERM 50 to 80 s. Changes of the cluster file waited too.

**Cause.** Names were looked up one after another, by the start and by the goroutine that followed the file, and could not be cancelled.

**Fix.** Each lookup has a goroutine, and ends with the node. A start waits only for the node's own names, and SIGTERM ends that wait.

**Cost.** A node whose own name does not resolve still fails to start. `--listen-peer`, `--listen-client` and `--listen-http` spare it that.

**Test.** `TestASilentNameServerHoldsUpNeitherStartNorStopNorChanges` in `server`.

**Review.** Nobody else has tried to break it yet.
