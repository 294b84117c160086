# U201. A killed import's writes arrived after the next run had said `Verified`

**State:** fixed.

**Found by** a model tester, on 9e828116.

**How it showed.** One node was cut off, the import was killed and run again, and the cut ended. Lists grew by 598 elements, and thousands of fields that an application had set went back to the source's values.

**Cause.** The kernel resends what a dead process has written. The writes had no condition, and only the dead process knew their request IDs.

**Fix.** Each write is guarded by `WATCH`, as [X10](X10-import-overwrites-clients.md) describes. Its request ID is also in the ledger before it is sent, and the next run spends every such ID on a harmless write before it compares anything.

**Why both.** `WATCH` alone seemed enough at first. But if the source deletes the key meanwhile, the second run has nothing to write, and the late transaction finds its key unchanged. IDs alone do not help a run with a new state.

**Cost.** One more sync of the ledger for each transaction of a large value.

**Test.** `TestImport/revokes_a_killed_run's_writes` in `test/importing`.
