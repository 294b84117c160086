# U200. The import's reads made the source evict keys, which were then on neither side

**State:** fixed.

**Found by** a model tester, on 9e828116.

**How it showed.** Of 4,000 hashes of 40 KB in a source at 75% of its `maxmemory`, some 1,400 were evicted. The import deleted the copies that it had of them, and said `Verified`.

**Cause.** Replies that wait count against `maxmemory`, and 4,000 whole values were asked for at once. [U25](U25-import-memory.md) cut that to about 8 MiB, which was enough for the tester's script, but not for a fuller source.

**Fix.** The import asks for at most a quarter of the source's free room at a time, and refuses a source with under 4 MiB. If `evicted_keys` rises all the same, it stops. An eviction is never mirrored: see [X11](X11-import-mirrors-a-flush.md). At first the room was measured only when a pass began, which a model tester noticed. It is now asked for before each batch.

**Cost.** A cache that lives at its limit cannot be imported live until its `maxmemory` is raised. Sizes come from `MEMORY USAGE`, which samples, so a collection of very uneven elements can still exceed the bound; the import then stops.

**Test.** `TestImport/stays_within_the_source's_memory` in `test/importing`, `stops_reading_a_source_that_has_filled_up` and `keeps_what_the_source_has_evicted_or_flushed` there.
