# H1402. Small collections get `CROSSSLOT` outside the home

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** The manual allows hashes of up to 128 fields, and other collections of up to 4 KiB. But a set, list or sorted set is refused from 129 members, even at 529 bytes.
A hash of one field is refused if it once had 129, or once had a field with a TTL. The command changes nothing.

**Cause.** `isWhole` in `kv/keyspace/loans.go` goes by how the key is stored. A page holds 128 members, and a hash never returns to its small form.

**What to try.** Shrink hashes as the other collections do, and lend a collection of a few pages. Both need a level. Nothing was tried.

**Until then,** make such a key the command's first.

**Test.** `TestASmallCollectionCanBeUsedOutsideTheHome` in `internal/kv` is expected to fail.
