# A17. A watched `EXEC` overtakes a refused write

**State:** fixed.

**How it showed.** A client watched `k`, and then sent `SET k first`, `MULTI`, `SET k second` and `EXEC` at once, while three of five nodes were paused now and then. The first write was refused and the transaction ran.
A resend of the first would then overwrite the second, against "Pipelines" in docs/clients.md.

**Cause.** A watched `EXEC` waits for all earlier commands, outside the queue of any slot, and its request had no slot. A refusal took along only the queue of its slot and, for a nameless client, other requests with that slot.

**Fix.** The `EXEC` has the slot of its watches. A refused call takes along every request of its slot that has not started, for every client, also one that waits behind a `WATCH` or a `DBSIZE`.
The `EXEC` then aborts, as after any other refusal.

**Cost.** A few more commands are refused with the one before them.

**Test.** `go test ./internal/gateway -run AWatchedTransactionDoesNotOvertake` failed before the fix, and `test/mutation` has a mutant. On five real nodes, none of 558 refused writes was overtaken afterwards.

**Review.** A model that had not written the fix read it, and found no fault: a failed or second `WATCH`, a refusal for want of memory, and an `EXEC` behind another task. It ran the mutant, which is caught, and staged no case of its own.
