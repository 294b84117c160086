# G6. A port that is full of idle connections accepts ten a second

**State:** fixed.

**How it showed.** All places were held by idle connections, and a stranger opened 400 silent ones. A client with the right password then
waited 40 s.

**Cause.** While any newcomer had yet to authenticate, no idle connection was considered. The accepting goroutine slept out each newcomer's
grace of 100 ms in turn.

**Fix.** `dd76179`. Idle connections give way until there are 1,024 newcomers, or half of the places.

**Cost.** A stranger can make a full node close that many connections that have been idle for 5 s.

**Test.** `go test ./internal/gateway -run AcceptsAtPace`, which was seen to fail without the fix. The first reproduction was run again, and
the client waited 0.1 s.

**Review, by a model.** Two readers who did not write the fix found no fault by reading. Suspected, and not tried: a port that is full of busy
connections, but for a few places, still accepts only that few in each 100 ms.
