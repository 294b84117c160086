# K123. A wrong leader's release makes the right replicas fail, or leaves a slot with two owners

**State:** partly fixed.

**How it showed.** A model found it by reading, and staged it on state machines. A source's leader lacked one key, and a write to that key came in the last second of a move. In five of six cases the *right* replicas then could not apply the
release: "stored data is malformed". In the sixth they kept the slot, which the target adopts from the leader. No release had it.

**Cause.** A release names a place in the leader's journal, and is never refused. The write had made the journals differ, so elsewhere that place was in the middle of an edit, or past the end.

**Fix.** A replica that did not pack the parcel which a release continues ignores the place. It releases the slots whatever is left to send, and sends its own journal from the start.

**What is left.** Replicas that differ can still disagree on a release if the changes since the last parcel do not fit in it, which takes 128 KiB or more. The slots may then have two owners, or nodes may look for them
at a target that never adopts them. This was reasoned, and not staged. A cure would be a release that depends on no data, at the price of a pause with no bound.

**Cost.** None while the replicas agree.

**Test.** `go test ./internal/kv -run RightReplicasRelease`

**Review.** The model that found it fixed it. Nobody else has read the fix.
