# N225. The import can still make its source evict keys, if a collection's elements are very uneven

**State:** partly fixed.

**How it showed.** [U200](U200-import-makes-the-source-evict.md) listed it among its costs. It was then staged on Redis 7.0 with 5 MiB of room: a list of 1,000 short elements and 100 of 100 KB made it evict 394 of 1,007 keys.

**Cause.** The import bounded its reads by sizes that the source only samples, and sized each page by the one before. A reply that waits counts against `maxmemory`.

**Fix.** If the source evicts, and has less room than four times its data, each read runs inside an `EVAL_RO`. That measures the reply, and withholds it if it is larger than was allowed for. Redis evicts nothing during a script.
The import then asks again with the true size, up to half of the room, or for a shorter page.

The user that the manual used to give may not run scripts, and refusing that user was tried first. It would have stopped imports that work today. Such a source is instead asked for exact sizes, with `SAMPLES 0`,
and a collection of over half of the room is listed as not copied.

**What is left** is a source that refuses scripts, and a value whose replies are far larger than its exact size: a compressed list, a stream that repeats long names of fields, or one that grows just before it is read.
No plain command bounds a reply in bytes. Pages of one row would cost a round trip for every element of every list and stream, and were not built.

**Cost.** Such a source runs a script for each read, or walks each collection once more. Neither was timed. Without `EVAL_RO`, a large collection that used to be copied in pages may now be listed instead.

**Test.** `TestImport/stays_within_the_source's_memory_whatever_its_estimates` in `test/importing` fails without the fix. `TestReadingACompressedListMakesNoSourceEvict` must pass with `EVAL_RO`, and is expected to fail without.
