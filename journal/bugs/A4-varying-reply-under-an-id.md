# A4. The repeat of a transaction that holds `INFO` or `CLUSTER` gets `ERR`

**State:** fixed.

**How it showed.** The same transaction, under the same ID, was told that the ID "was already used with other arguments". A client that then makes a new ID writes twice.

**Cause.** The gateway answers such a command itself, and puts the reply in the transaction. So the reply was part of the digest of the arguments, and it differs between nodes and over time.

**Fix.** `EXEC` refuses a transaction that has an ID and holds `ACL`, `CLUSTER`, `COMMAND`, `CONFIG` or `INFO` (`ca80631`). Leaving the replies out of the digest would refuse nothing, but needs a new level.

**Cost.** That mixture gets `EXECABORT`, and nothing runs. The command must be sent outside `MULTI`.

**Test.** `go test ./internal/gateway -run MisuseOfItsID` failed with the fix taken out. The first reproduction was run again: both attempts were refused alike, and nothing was written.

**Review, by a model.** A reviewer found a data race in the test (Y10, `a3a63b5`). A second checked the other commands whose replies are queued, `PING`, `ECHO`, `SELECT` and `UNWATCH`. Their replies depend on their arguments alone.
