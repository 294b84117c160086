# H1152. A rewind into the end of a long hole gives the state from after a loss

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** A rewind to the moment before `restore-groups` said "done", and gave the restored state. It lacked 100 writes that the history had, and held half of an `MSET`.

**Cause.** After any hole, the rewind stepped on for up to 5 s. That measured the rest of the hole and not its length, and took a later state for a fuller one.

**Fix.** The stepping is gone. The judge bridges a gap only if the whole of it is within 5 s, no log broke off in it, and no slots can have been restored. `verify` lists the bridged times. A cut that parts the steps of a move is now shortened, and not tried later.

**Cost.** A hole of under 5 s after a broken log used to be passed over, and is now refused. The refusal names the times on each side.

**Test.** `TestALogThatBreaksOffLeavesAHole` and `TestTheJudgeListsOnlyWhatTheLogsProve` in `internal/admin/history`.
