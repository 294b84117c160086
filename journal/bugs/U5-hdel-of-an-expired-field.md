# U5. `HDEL` of an expired field destroys its hash

**State:** fixed. It was never released.

**How it showed.** An outside tester (a model) gave a field of 900 bytes a life, let it expire, and deleted it. Every later command on that hash got `ERR a part of this collection is missing from the store`.

**Cause.** Deleting erased the field's rows and reported that nothing was found, so `HDEL` did not save the tree. A long row's body is stored apart and is removed at once, while its page waits for the save. The model test's rows were too short to show that.

**Fix.** Deleting a field that has expired changes nothing. A later save frees it.

**Test.** `TestDeletingALongFieldThatHasExpiredLeavesTheHashWhole`.
