# X49. The first `HEXPIRE` on a very large hash is always refused, as is `DELCONSUMER` of very scattered entries

**State:** partly fixed.

**How it showed.** A model that audited the journal listed three limits together. The first `HEXPIRE` fails on a hash of over about 20,000 fields. `DELCONSUMER` fails beyond about 5,000 runs of pending entries.
A waiter behind a `BLMOVE` that fails waited up to 1.4 s.

**Cause.** The first two rewrite everything in one command. In the third, only as many waiters are woken as there are elements, and a failed command gave no hint.

**Fix.** A blocking command that fails now gives the hint, which is no part of the log's effects and so needs no level.

**Second fix.** From level 5, a hash that is too large to be rewritten keeps its members, as a remainder beside the tree, and each field moves when it is next written. The tree's pages get names above every field's.
A field has the same cursor in both places, so `HSCAN` still visits it once. The first draft kept a remainder for every large hash. That would have cut the fields that one `HEXPIRE` can name by two thirds, in hashes that work today, so a hash that surely fits is still rewritten.

**Third fix.** From level 5, `DELCONSUMER` deletes runs for a quarter of a command's work. If any are left, it lists the consumer in the stream's header, and the sweep deletes the rest (`kv/stream_departed.go`).
Meanwhile counts subtract that consumer's rows, ranges pass over them, and an entry that is claimed or delivered again takes its rows back. A stream with no such consumer is stored and priced as before.

**What is left** is both refusals before `finalize`, where every replica must do as the last release does. No fix is possible for that.

**Cost.** One more look after each failed blocking command. While a hash has a remainder, a lookup makes one more read. If `salvage` drops any part of it, only lookups and `HSCAN` work, since its count of fields is in doubt.
The first form passed a deleted consumer's rows one by one, and a tester showed `XPENDING` and `XAUTOCLAIM` refused for 44 s behind 300,000 of them. A long run is now searched by halving, at a cost for each deleted consumer that awaits the sweep.
By the prices, hundreds of those at once could still be too much work for that while. The tester's script passes, and without the search the test below failed with `XPENDING took 5534914 units beside 3 departed consumers`.

**Test.** `go test ./internal/kv -run AFailedBlockingMove`, which failed without the fix. Without the second, `TestAFieldOfAVeryLargeHashCanBeGivenATTL` failed with `got -ERR command or transaction is too much work`.
The rest of `hash_split_test.go`, and `TestFieldsExpireAsInAModel`, cover the remainder. They use no goroutine or clock, and were not repeated. Three real nodes gave a life to one of 50,000 fields, were killed, and then agreed.
`TestAConsumerWithVeryScatteredEntriesCanBeDeleted` holds 900 random commands against a stream whose entries were acknowledged first. It marks level 4, where it gets `-ERR command or transaction is too much work to do at once`, as every level did.
It uses no goroutine or clock, and ran three times, once under the race detector. With every deletion left to the sweep, `TestSameConsumerGroupsAsRedis` still passed. Three real nodes deleted a consumer of 20,000 scattered entries, moved the stream twice through deaths of the leader, and agreed.

**What a user would see.** `XGROUP DELCONSUMER`, or the first `HEXPIRE` on a hash, is refused as too much work.

**What it takes, and how often.** Only before `finalize`. The consumer's pending entries form over about 5,000 separate ranges, or the hash has over about 20,000 fields. No fix is possible for that.
