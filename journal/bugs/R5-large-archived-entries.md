# R5. A needed follower that lacks large archived entries never gets one

**State:** fixed.

**How it showed.** A follower lacked 96 MB in a few hundred entries, and its leader had restarted since. In 60 s the leader read 47 GB from its archive, the follower gained next to nothing,
and the group committed nothing.

**Cause.** The leader guessed the size of archived entries from the small ones in memory, and let them all skip the window as urgent. The link's queue overflowed, and the leader cancelled
everything and began again.

**Fix.** Only entries in memory can be urgent (`4fc29b9`).

**Cost.** None.

**Test.** `go test ./internal/sim -run TestANeededFollowerCatchesUpOnLargeEntries`. It was seen to fail with the fix reverted. When the author ran the first reproduction again, it took 3 s.

**Review, by a model.** A second reader checked only that the test fails without the fix.
