# K123. A wrong leader's release makes the right replicas fail, or leaves a slot with two owners

**State:** fixed.

**How it showed.** A model found it by reading, and staged it on state machines. A source's leader lacked one key, and a write to that key came in the last second of a move. In five of six cases the *right* replicas then could not apply the
release: "stored data is malformed". In the sixth they kept the slot, which the target adopts from the leader. No release had it.

**Cause.** A release names a place in the leader's journal, and is never refused. The write had made the journals differ, so elsewhere that place was in the middle of an edit, or past the end.
And a replica released the slots only if its own parcel reached the end of its own journal, so ownership depended on data.

**Fix.** A release now always releases. A replica that did not pack the parcel which it continues ignores the place, and sends its own journal from the start.
A first try kept the condition for replicas that had packed that parcel. They could still disagree if the changes since then only just fitted.

**Cost.** The mover asks for the release straight after a parcel that had every change. If over 128 KiB changes before that commits, the pause now lasts more than one parcel, where the source used to go on serving.

**Test.** `go test ./internal/kv -run 'RightReplicasRelease|HoweverMuch'`. The model of a handover now allows a release at any cursor.

**Review.** The model that found it fixed it. Nobody else has read the fix.

**Beside it.** The fix redrew `TestARegroupedSlotAnswersAsOneThatStays`, which then found an expiry entry that lay after its key's deadline. A target puts those off by ten seconds while it waits for the slots, and a restore
had kept that. It now undoes it. The test is unchanged.
