# O1212. An import from another Holdfast says `Verified`, and lacks the keys that its user cannot see

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** The user's `acl` overlooked 20 keys, while 50 others expired each second. The import said that the target had every key.

**Cause.** `SCAN` hides such keys, so only the count guarded against it. That accepts any number between the source's counts before and after the pass, and each key that expires hides one that was overlooked. The first test of [O1202](O1202-restore-tags-misses-hidden-keys.md) had no expiring keys, and so we took the import for safe.

**Fix.** An import from a Holdfast makes the same check as `restore-tags`, and refuses a user that may not read every key.

**Cost.** A user whose patterns happen to cover all the source's keys is refused too.

**Test.** `TestNoKeyThatAUserCannotSeeIsCalledRestoredOrImported` in `test/operations`.
