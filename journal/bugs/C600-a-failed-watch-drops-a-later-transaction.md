# C600. After a failed `WATCH`, a later plain transaction writes nothing and gets no error

**State:** fixed.

**How it showed.** A model auditor sent `WATCH` in a short outage, and got `CLUSTERDOWN`. Seconds later `MULTI`, `SET`, `EXEC` on that connection got a null and wrote nothing.
ioredis passes the null on as a result, and code that never watched does not look for one.

**Cause.** The next `EXEC` must not run, since its client may have overlooked the failure ([A505](A505-a-failed-watch-spoils-its-connection.md)). But it was answered as if a watched key had changed.

**Fix.** It gets `EXECABORT`. A null now goes only to a transaction all of whose watches are known to have succeeded.

The auditor's patch gave the error only if no `WATCH` had succeeded. That left two ways to the same null: a `WATCH` that holds followed by one that fails, and an `EXEC` that is
refused before it starts, whose reply was chosen without regard to the watches' answers. One rule for every failed `WATCH` covers both, and needs no further state.

**Cost.** A library's loop of `WATCH` and `EXEC` used to retry unseen after the null. On a connection whose earlier `WATCH` failed, it now passes one error to the application.

**Test.** `go test ./internal/gateway/session -run 'FailedWatch|OneThatFailed'`. All three tests failed before the fix.
