# G15. Copies that are set aside can be read by every local user

**State:** fixed.

**How it showed.** In a data directory that was open to all before `init`, as a mounted volume often is, the copy of a disputed group had mode 755.

**Cause.** Pebble makes the directories of disputed, given-up and damaged copies with that mode.

**Fix.** The store masks the mode of every directory that is made through it (`3d47e9e`). Copies that an earlier program made keep their mode.

**Cost.** None.

**Test.** `go test ./internal/storage -run TestNoOtherUser` is also the first reproduction, and was seen to fail without the fix.

**Review, by a model.** One reviewer read it, and found no fault.
