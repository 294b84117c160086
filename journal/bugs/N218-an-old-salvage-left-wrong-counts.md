# N218. The counts that an older `salvage` left wrong are never mended

**State:** open.

**How it showed.** The fix of [O7](O7-salvaged-hash-miscounts.md) left it. That file also says why other collections are rightly not recounted.

**Cause.** `salvage` now recounts what it saves. Nothing recounts the data that an earlier one made.

**What was tried.** Nothing was tried for this form.

**Left to try.** Recount in `restore` too, so that a backup and a restore mend such data.

**Test.** None.
