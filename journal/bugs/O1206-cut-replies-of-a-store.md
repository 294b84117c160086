# O1206. A store's reply that is cut short passes for whole, or is not asked for again

**State:** fixed.

**Found by** a tester, which was a model, with a proxy that cut replies.

**How it showed.** If the store gave no length, sound files were called damaged, and a follower once took its own segment for a rival's. A listing that was cut ended 2 of 10 rewinds. By reading, one that lost its whole body passed for an empty history.

**Cause.** A missing length was read as 0, so any end was the file's end. The library reports a listing that breaks off early with an error that we did not retry, and an empty body with none.

**Fix.** A download that has no length asks for it with `HEAD`, and an error never counts as its end unless every byte has come. A listing is asked for again wherever it breaks off, and one that does not say whether it is complete is an error.

**Cost.** One more request for each file, only at a store that gives no lengths.

**Test.** `TestAListingThatIsCutShortIsAskedForAgain` and `TestObjectStorage` in `internal/admin/files`.
