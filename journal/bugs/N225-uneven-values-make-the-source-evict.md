# N225. The import can still make its source evict keys, if a collection's elements are very uneven

**State:** open.

**How it showed.** [U200](U200-import-makes-the-source-evict.md) lists it among its costs. It was not staged.

**Cause.** The import bounds its reads by sizes that the source only samples, and a reply that waits counts against `maxmemory`.

**What was tried.** Nothing was tried for this form.

**Left to try.** Ask a source that may evict for exact sizes, which costs it a walk of each collection.

**Test.** None.
