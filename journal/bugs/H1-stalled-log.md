# H1. A log that nobody reads stops the cluster

**State:** fixed.

**How it showed.** With standard error on a full pipe, one node returned with an empty disk, and the four healthy ones answered `UNKNOWN` until their logs were read. SIGTERM and changes of password waited too. A reader that closed killed the node with SIGPIPE.

**Cause.** The loop, the shutdown and the followers of files wrote to standard error themselves.

**Fix.** Every line goes through `logqueue`, which keeps 1 MiB and then drops and counts. So do libraries' lines and the last error of a failed node. SIGPIPE is ignored.

**Cost.** A crash can lose lines that were waiting. Go's runtime writes a panic's trace straight to standard error, so a node that panics while its log is stalled hangs until the log is read.

**Test.** `TestNodesServeAndStopThoughNobodyReadsTheirLogs` in `test/operations`, and that of `logqueue`.

**Review.** Nobody else has tried to break it yet.
