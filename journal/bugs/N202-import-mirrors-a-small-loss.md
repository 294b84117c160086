# N202. The import mirrors the losses of a source that restarts with most of its keys

**State:** fixed.

**How it showed.** The first fix of [X11](X11-import-mirrors-a-flush.md) left it. A followed source is killed, and comes back from a file that lacks one key of four. The import deletes that key from Holdfast, which had the only copy.

**Cause.** The import stops only if most keys are missing. It cannot tell what the source lost from what its clients deleted meanwhile.

**Fix.** After any restart or failover, a copy that is missing or different in the source stops the import until it is given `--new-source`. X11 has the rule.

**Cost.** A busy source needs that flag after nearly every restart.

**Test.** `TestAnImportKeepsWhatASourceLostWithAFewOfItsKeys` and `TestImport/mirrors_no_loss,_however_it_is_hidden` in `test/importing`.
