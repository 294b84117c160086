# X10. The import undid other clients' writes and deletions

**State:** fixed.

**Found by** a model that read the manual and [the journal](../import.md), which admitted it.

**How it showed.** A write between the import's check and its own write was overwritten. So was any change to a field with a deadline. A second run brought back keys that had been deleted since the switch.

**Cause.** The check and the write were separate steps. The ledger's digest left out expiring fields, and an absent or half-written key counted as the import's own.

**Fix.** A key changes by one transaction, under a `WATCH` that is answered before the key is read again. A value that needs more is built under a scratch key and renamed, so no key is ever half written.
The ledger lists each state that a key can reach by expiry alone, absence included, and the import changes only a key that is in one of them.

**Rejected.** A `WATCH` before each of a large value's transactions leaves a gap after each `EXEC`. A script that compares values cannot see a key that came and went.
Reading a stream back to record it had the same gap, so its copy is now worked out beforehand.

**What failed.** At first these transactions shared the import's other connections. The client library sends no `UNWATCH` after a `WATCH` that is refused, so under faults the next one got `CROSSSLOT`.

**Cost.** Each slot takes three round trips on a connection of its own. With everything on three cores, 100,000 small keys took 9.9, 10.0 and 10.9 s, against 4.2, 4.3 and 4.7 s in alternate runs. The last comparison took 2.3 s against 1.7.
A change of more than a few thousand elements rebuilds its key. A hash that differs, and loses a field to expiry during each of 20 comparisons, is listed and not updated.
In a hash of several pages, fields within 2 s of their deadlines are left out of the check of ownership. A key that is deleted after its first copy, while a kill has left that copy in doubt, is copied again.

**Test.** `TestImport/undoes_no_write_that_comes_just_before_its_own` in `test/importing`, and `spares_what_was_changed_after_the_switch` there.
