# H1404. A queued script cannot use the slot of its own first key

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** The manual says that a script may use any key of its first key's slot. Behind another slot's command in `MULTI`, it fails on such a key, and the rest of the transaction commits. Queued first, it works.

**Cause.** The script runs in the transaction's home, and other slots lend only the keys that are declared.

**What to try.** A slot cannot lend a key that is named only as the script runs. The Run could end with that name, and the command begin again with it. Nothing was tried.

**Until then,** declare every key, or queue the script first.

**Test.** `TestAQueuedScriptMayUseAnyKeyOfItsFirstKeysSlot` in `internal/kv` is expected to fail.
