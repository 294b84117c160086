# N202. The import mirrors the losses of a source that restarts with most of its keys

**State:** open.

**How it showed.** The fix of [X11](X11-import-mirrors-a-flush.md) left it. A followed source is killed, and comes back from a file that lacks one key of four. The import deletes that key from Holdfast, which had the only copy.

**Cause.** The import stops only if most keys are missing. It cannot tell what the source lost from what its clients deleted meanwhile.

**What was tried.** Nothing was tried for this form.

**Left to try.** Stop after any restart or failover that leaves a copied key missing or changed, until `--new-source` is given. A busy source would then need that flag after nearly every restart.

**Test.** `TestAnImportKeepsWhatASourceLostWithAFewOfItsKeys` in `test/importing` is expected to fail.
