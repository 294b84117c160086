# M202. `mend-slots` deletes the only copy of a slot

**State:** fixed.

**How it showed.** A model tester put a target's disks back to late in a move that its source had finished, and accepted that loss. The target held 1,600 of 2,000 keys. The mend said that it kept them, and deleted all.

**Cause.** The first round dropped every unfinished import, before anyone knew whether another copy was left.

**Fix.** From level 5 the first round only freezes an import. A slot with no whole copy goes to the group with the newest unfinished one, and the command says what such a copy lacks.
That group keeps every key that is all in its record. It keeps a large collection if no member is missing and the last parcel left no change behind. Its versions leap past all that the source can have used,
and earlier request IDs get `EXPIRED`, since their records may not have arrived. Below level 5 the command refuses, and asks for `finalize`.

**A second model tester broke the first fix.** The source's next move reached the target before any mend. Its `Drop` deleted the copy, and its `Open` hid it, so that the mend served torn collections.
A target now refuses both while an earlier import from that source is open. Below level 5 its leader does so, before the log. `TestTheNextMoveLeavesAnUnfinishedCopyToTheMend` failed without that.

**Options that lost.** To keep everything would serve torn collections. Counting members does not find a tree whose pages are of two moments. Only to refuse would leave backups and moves failing for good.

**Cost.** The kept keys are of various moments during the move. If the slot was written to during an unfinished first pass, all its large collections are deleted. The second round reads the whole copy in one entry.

**Test.** `go test ./internal/kv -run AMendKeepsWhatIsWhole`, which failed without the fix, and `go test ./internal/admin/moves -run UnfinishedCopy`. The tester's script keeps 1,612 keys.
