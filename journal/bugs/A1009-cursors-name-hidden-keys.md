# A1009. `SCAN`'s cursors give a user with an `acl` the names of hidden keys

**State:** fixed.

**Found by** a tester, which was a model, on real processes.

**How it showed.** The user scanned with `COUNT 1`, and got only empty pages. From the cursors it found 198 of 200 hidden telephone numbers, by hashing a million guesses.

**Cause.** A cursor is the slot and the hash of the next key, whoever may see that.

**Fix.** For a user from whom keys are hidden, the node draws `COUNT` between 500 and 1,000, and cuts the page back to the start of a slot, or else to the roundest position in it. The cursor means what it did, so it works on a node of 0.5.0 too.

**Rejected.** An enciphered cursor would go stale when the cluster's key changes, and 0.5.0 could not read it. Ending pages only at the user's own keys gives no bound on a call's work. With a fixed count, a search by cursors finds the key at that count before any round position.

**Limits.** The user can still tell roughly how many hidden keys each slot has. By reading, where values are so large that a page ends for its work, such a search could find the hash of one key for each page's worth. That was not tried.

**Cost.** Such a user's `COUNT` has no effect, and what is cut from a page is read again.

**Test.** `TestAScansCursorsDoNotPointAtHiddenKeys` in `internal/gateway` failed before the fix. The tester's script now learns no name.
