# U207. Some streams of an idle source never verified

**State:** fixed.

**Found by** a model tester, on 9e828116.

**How it showed.** The import blamed writers that did not exist, for a stream with an entry that `XNACK` had released, or whose last ID had been set back below a pending entry.

**Cause.** The copy differed from what was wanted, by a consumer or by its last ID. e5802c59 closed the first form with [U24](U24-import-could-not-finish.md).

**Fix.** `mendStream` works out what the copy will be before anything is compared, and a pending entry that is trimmed away no longer raises the last ID.

**Test.** `TestImport/copies_a_stream_whose_last_ID_was_set_back` in `test/importing`, and `files_of_other_versions` there for `XNACK`.
