# K120. `mend-slots` deletes the latest copy of a slot that is in the middle of a handover

**State:** fixed.

**How it showed.** A model found it by reading, and staged it. A healthy group had just released a slot, and a group that had gone back to an old log still served it. The mend kept the old copy, and had the healthy group delete its own,
which it did not mention. Of two groups that had both released the slot, it chose the one with the lower ID. No release had it.

**Cause.** Any group that served a slot came before any that had released it. Epochs were compared only among the first kind.

**Fix.** A released copy counts by the epoch of its move. A group that takes one back also restores the expiry entries that its sweeps had passed over. Those keys would have been counted, and stored, for ever.

**Cost.** That group reads the records of those slots once more.

**Test.** `go test ./internal/admin/moves ./internal/kv -run AMend`

**Review.** The model that found it fixed it. Nobody else has read the fix.
