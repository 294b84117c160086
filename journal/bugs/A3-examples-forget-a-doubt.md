# A3. The Python and Node examples report a refusal for a write that was applied

**State:** fixed.

**How it showed.** The example's node lost its majority with a write in flight. After 10 s `write` raised `CLUSTERDOWN`, which means "not applied", and the driver had been assigned.

**Cause.** Both examples raised the last attempt's error, and forgot that an earlier attempt had ended in doubt. The Go client remembers that.

**Fix.** Both raise `InDoubt` if any attempt got `UNKNOWN` or no reply (`3c192b3`).

**Cost.** A failure to connect also counts as a doubt, although nothing was sent.

**Test.** `go test ./test/clients -run EarlierDoubt` (`4e82560`) failed for both examples without the fix. The first reproduction was run again for both, and held.

**Review, by a model.** A reviewer found that the fix had no test, and wrote this one. A like suspicion of the Go client was a fault of its comments. `Write` gives `redis.Nil` for a `GETSET` that was applied to an absent key,
while the comments took every error but `ErrUnknown` for "not applied". That is go-redis's form of the reply nil, and hiding it would make a failed `SET NX` look like a success. So `9d4155f` corrects the comments, and tests the behaviour.
