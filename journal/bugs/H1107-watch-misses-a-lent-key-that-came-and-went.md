# H1107. `WATCH` misses a lent key that came and went

**State:** fixed from level 7.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it showed.** A client watched an absent key. A transaction of another home set it and deleted it, and the watcher's `EXEC` ran.

**Cause.** The copy came back absent, and removing an absent key notes nothing. A copy whose new deadline had passed by its Return had the same fate, and its expiry was never told.

**Fix.** The Return stores such a key, and then removes it or has it expire. Watchers and subscribers so see what they would in one slot. Noting only the removal was rejected, since it tells subscribers nothing.

**Cost.** One more write in the draft, in just these cases.

**Test.** `TestALentKeyThatCameAndWentIsNoticed` in `internal/kv`.
