# A1008. A pipelined write passes a refused script, pop or message, or any refusal if its node held the input

**State:** fixed.

**Found by** two testers, which were models, on real processes.

**How it showed.** One packet had a refused command, and then a `SET` of one of its keys. The `SET` ran every time if a `BLPOP` or a few publishing scripts stood between them. For a named library it also ran behind a script across slots.
An application that resent the refused command would overwrite its later write.

**Cause.** There were three rules: one for a refused call, one for nameless clients, and one for a lack of memory. None covered a task, and the first two forgot a refusal before held input was parsed.

**Fix.** There is one rule, for every client. A refusal marks the slots of its request, or all slots if those are not known. The marks last until the session has no input left, in its buffer or in its socket, and for 256 KiB at most.

**Limits.** Input that arrives later, or beyond 256 KiB, is the first case of [A8](A8-resent-pipelines.md).

**Cost.** A refusal takes more commands along, above all for named libraries after a lack of memory.

**A fault of the first fix.** Another tester, also a model, streamed `MSET`s in whole blocks, and 94% were refused for 14 s after an outage. Each follower gave its other slots a fresh 256 KiB, and a mark outlasted any pause within a command.
A follower's marks now end with the one that it follows, and only a mark of all slots outlasts such a pause. `TestFollowersAcrossSlotsDoNotProlongARefusal` and `TestARefusalEndsOnceNoInputIsWaiting` failed before that.

**Test.** `TestNoWritePassesARefusedCommandOfItsSlot` in `internal/gateway/session` failed in 29 of its 32 cases before the fix, and the testers' three scripts pass.

**`FLUSHALL`.** A second tester saw, by reading, that it had no slots, so a write could pass its refusal and it could pass a write's. It now counts as being in every slot. `TestAFlushKeepsItsPlaceAmongRefusals` failed first, both ways round.
