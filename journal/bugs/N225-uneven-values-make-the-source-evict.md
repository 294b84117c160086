# N225. The import can still make its source evict keys, if a collection's elements are very uneven

**State:** fixed.

**How it showed.** [U200](U200-import-makes-the-source-evict.md) listed it among its costs. It was then staged on Redis 7.0 with 5 MiB of room: a list of 1,000 short elements and 100 of 100 KB made it evict 394 of 1,007 keys.

**Cause.** The import bounded its reads by sizes that the source only samples, and sized each page by the one before. A reply that waits counts against `maxmemory`.

**Fix.** If the source may evict, each read runs inside an `EVAL_RO`. That measures the reply, and withholds it if it is larger than was allowed for. Redis evicts nothing during a script.
The import then asks again with the true size, up to half of the room, or for a shorter page.

No plain command bounds a reply in bytes, so such a source is refused if it refuses scripts. The error names the three ways on.

Two narrower rules were tried first, and are gone. A source that refused scripts was asked for exact sizes, but a compressed list made it evict 1,001 keys. And a source with room for four times its data was read without scripts,
but such a list did the same there. Pages of one row would not do either, since one row can be ninety times its size in memory.

A page of `SCAN` is bounded in the same way. With names of 10 KB, one had made the source evict 321 keys.

With `--follow`, the names of changed keys wait in the source while the import is stalled, as for any subscriber. Only the source's `client-output-buffer-limit` bounds those. That was not staged.

**Cost.** Such a source runs a script for each read, which was not timed. The user that the last release's manual gave needs `+eval_ro` for it, however much room it has.

**Test.** `TestNoReplyMakesTheSourceEvict` in `test/importing`, on a real Redis. Without the fix it failed with `with -eval_ro the source evicted 1001 keys`, and with only the bound on `SCAN` taken out, `with +eval_ro the source evicted 321 keys`.
With the fix it passed 30 times, none under the race detector.
