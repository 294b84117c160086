# O1202. `restore-tags` says "done" of keys that its user cannot see

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** A user with `~{lisbon}*` restored that tag. `trip:{lisbon}:9`, which a bad deploy had written, stayed, and the command said that every key was as in the backup.

**Cause.** `SCAN` leaves out the keys that an `acl` does not cover, with no error.

**Fix.** The command first asks for the empty key, and refuses if the `acl` denies that. Only a pattern of stars matches the empty key. That needs no new command, so it works against 0.5.0 too. `import` had [the same fault](O1212-import-verifies-without-hidden-keys.md).

**Rejected.** Probing with made-up names of the tag would allow `~*{lisbon}*`, but no set of names proves what a pattern covers.

**Cost.** A user with `~*{lisbon}*` does see the whole tag, and is refused too.

**Test.** `TestNoKeyThatAUserCannotSeeIsCalledRestoredOrImported` in `test/operations`.
