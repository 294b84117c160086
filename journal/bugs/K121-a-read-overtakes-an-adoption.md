# K121. A key that was seen expired can return while its group adopts slots

**State:** fixed.

**How it showed.** A model found it by reading. The test shows that an adoption expires one of the target's own keys, and that no read had to wait for it. The race itself was not staged. No release had it.

**Cause.** The last parcel of a move takes the target's clock up to the source's, which may be a second ahead. Like every parcel, it held no read. So one replica could apply it and call a key expired,
and another could then answer a read from before it.

**Fix.** A parcel of released slots has the scope of the whole group, as the release has.

**Cost.** The target's reads wait for one commit in each move.

**Test.** `go test ./internal/kv -run AnAdoptionThatExpires`

**Review.** The model that found it fixed it. Nobody else has read the fix.
