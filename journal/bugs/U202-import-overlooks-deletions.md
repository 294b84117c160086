# U202. The import said `Verified` while Holdfast kept keys that the source had deleted

**State:** fixed.

**Found by** a model tester, on 9e828116.

**How it showed.** A second import, with a new state, followed a source whose keys Holdfast already had. 100 keys were deleted there, and all stayed in Holdfast, with nothing listed.

**Cause.** A key that was found equal was not recorded, and nothing was said of a foreign key that the source lacked.

**Fix.** Every key that is met on both sides is recorded. If the source drops one whose value the import did not write, it is listed and the import exits with 1. It is not deleted, since an equal value may be an application's own. `--new-source` carries a state to another source, and deletions are then mirrored.

**Cost.** A lookup in the ledger for each key that is compared. A new state still cannot know of keys that left the source before it was made.

**Test.** `TestImport/lists_a_dropped_key_that_it_found_equal` in `test/importing`.
