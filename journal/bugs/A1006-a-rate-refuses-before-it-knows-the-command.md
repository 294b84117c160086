# A1006. Under a `rate`, BullMQ fails finished jobs, socket.io exits, and writes pass refused ones

**State:** fixed.

**Found by** two testers, which were models, on real processes.

**How it showed.** At a rate of 200, BullMQ recorded 368 of 1,500 finished jobs as failed, and a socket.io server exited. At 20, a pipeline's pushes ran, were refused, and ran again, and its reads got `UNKNOWN`.
A write that waited for its turn ran 0.9 s after its client had closed. A transaction of more commands than the rate was refused for ever. Subscriptions were not counted.

**Cause.** The rate paused or refused a command before it was prepared. So a refusal had no slot, and none of the marks by which it is worded or waited out. A paused session did not read its client's close.
Each queued command took a turn, all within the same second.

**Fix.** Every request that needs the cluster takes its turn when it is the oldest that has not started. If that is over a second after its arrival, it is refused like any other request, with those that follow in its slots. socket.io's commands wait however long it takes.
A transaction takes one turn at `EXEC`, and runs on credit. BullMQ's script keeps its wording when it is refused for memory or for compilation, too. See [the decision](../fair-shares.md#when-a-rate-refuses).

**Cost.** A pipeline of more than a second's commands is now refused from there on. Before, each read of the socket had a second of its own, so a long one could pass. `UNSUBSCRIBE` is not counted, but each follows a `SUBSCRIBE` that is.

**A fault of the first fix.** Every later request waited for a transaction's whole price. Another tester, also a model, so shut a user out for 29 s with 3,000 commands at a rate of 100, and a higher rate did not end that.
Now only the next long transaction waits for that debt, and a change of the rate forgives it. Capping the debt would let a run of transactions pass the rate. One that aborts is still charged, since its group has logged it.

**Test.** The last six tests in `internal/gateway/session/rate_test.go` failed before the fix.
