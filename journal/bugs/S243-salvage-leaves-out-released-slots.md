# S243. `salvage` silently leaves out slots that the copy had just released

**State:** fixed.

**Found by** a model tester, from reading the code.

**How it showed.** In a test, a copy had released a slot to another group, and still held its keys. `salvage` took that slot from an older backup, and said nothing.

**Cause.** It took from the copy only the slots that the group served. The target may never have adopted the released ones, so the copy can be all that has their writes.

**Fix.** A released slot comes from the backup only if its claim there is from that move or a later one. Otherwise the salvaged file is made its owner. Either way, `salvage` names the slots and their source.

**Cost.** The backup's files with those slots are read once more.

**Test.** `TestSalvageTakesReleasedSlotsFromWhicheverHasThemLater` in `internal/admin/backup` failed before the fix. It was not staged on real processes.
