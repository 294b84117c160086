# U18. A move to a group that had just been removed stayed open

**State:** fixed. It was never released.

**How it showed.** An outside tester, a model, let `remove-group` race `move-slots`. Long after the target was gone, `holdfast slots` said that the move waited for it. For a minute the source could move nothing else.

**Cause.** The mover asked whether its target had been removed only once the move was aborted, and aborted it only after a minute without progress.

**Fix.** A move that is still copying is aborted as soon as its source's leader learns of the removal.

**Test.** `TestAMoveToARemovedGroupEndsAtOnce` in `internal/mover`. The race was not staged again on real processes.
