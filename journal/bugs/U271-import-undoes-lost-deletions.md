# U271. The import brought back deleted keys when the source restarted from an older file

**State:** fixed.

**Found by** a model tester, after the fix of [N202](N202-import-mirrors-a-small-loss.md).

**How it showed.** A `DEL` and a list's last `LPOP` were mirrored. The source was killed, and came back with both keys. The import copied them again, and said `Verified`.

**Cause.** The ledger forgot a key once it was gone from both sides. The check after a break compared only the ledger's keys, and a key that came back looked new.

**Fix.** The ledger keeps a tombstone for each key that it finds gone from both sides, whether by deletion or by expiry. The check covers those keys, and copies that have expired or whose deletion a kill left unrecorded. The import also confirms the source's history before it brings such a key back, as it does before it replaces a copy.

**An option that was rejected.** Counting every unknown key as a loss needs no tombstones. But a restart during the first copy would then always take `--new-source`, and that flag accepts real losses too.

**Cost.** The state directory grows by the name of each distinct key that leaves the source during the import. Each new key takes one more lookup there. A key that a client deletes, and makes anew around a break, stops the import, as any changed key does.

**What no reader can see.** A key that was deleted before the import ever met it, and comes back, is copied as a new one. So is one whose deletion 9e828116 mirrored, since that release kept no tombstones.

**Test.** `TestImport/undoes_no_deletion_that_the_source_has_lost` in `test/importing`.
