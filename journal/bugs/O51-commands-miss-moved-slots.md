# O51. A command that was given a cluster file did not learn which slots had moved

**State:** fixed. No release had it.

**How it showed.** `move-slots` waited for a removed group that had once had the slots, and `restore-groups` planned one new group for two lost ones.

**Cause.** `Discover` took the register from the nodes' answers, and left out their moved slots.

**Fix.** It merges those of every answer.

**Test.** `HOLDFAST_FULL=1 go test ./test/operations -run LostGroups`, which fails without the fix.

**Review.** None yet.
