# U22. The import deleted its copies when the source restarted empty

**State:** fixed. It was never released.

**How it showed.** A Redis with no saved file was killed and started while the import followed it. The import deleted every key that it had copied, though Holdfast had the only copy.

**Cause.** It could not tell a lost key from a deleted one.

**Fix.** The ledger records the primaries' replication IDs. If one has ended, and a new server lacks over half of the keys that were copied from its slots, the import stops until it is given `--new-source`.
Each connection checks the server's run ID, so no read reaches a restarted server before that check. A smaller loss is mirrored, since the source's applications go on from it.

[X11](X11-import-mirrors-a-flush.md) has since replaced this rule with one that mirrors no loss.

**Test.** `testSourceLosesKeys` in `test/importing`.
