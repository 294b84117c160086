# N810. A lent key is told to have expired, and lives on

**State:** never released.

**How it showed.** A model that tested real processes paused a home while a transaction held a key with 100 ms to live. A subscriber heard `expired`. The transaction's `PERSIST` then answered 1, and the key stayed.

**Cause.** The sweep erased lent keys. That could not be seen while every request for such a key waits, but keyspace notifications, which came on the same day, tell of it.

**Fix.** The sweep puts a lent key off. A Return that deletes the key or gives it another deadline counts as having come before its expiry.

**Test.** `go test ./internal/kv -run TestAKeyIsNotToldToHaveExpiredWhileADealMaySeeIt`, which failed before.
