# M30. A move keeps the wrong parcel of a leader that has died

**State:** fixed.

**How it showed.** In the simulator, one value was changed in the store of a source's leader. That leader sent its parcels, and died before any running hash was compared. The next leader finished the move, and all five of the
target's replicas had the wrong value. A dispute that was settled within a minute would have ended in the same way. No release had it.

**Cause.** A new leader went on from the target's cursor. Its hash agreed with the majority's, which said nothing of the parcels that the target already held.

**Fix.** Each parcel's checksum covers that of the one before. The source notes each checksum that it makes, and continues no copy that ends in another. The move is then aborted.

**Cost.** One small row for each parcel, until the move ends.

**Test.** `go test ./internal/sim -run OnceItsLeaderHasDied`, which failed before the fix.

**Review.** The model that wrote moves found it by rereading its own design, and fixed it. Nobody else has read the fix.
