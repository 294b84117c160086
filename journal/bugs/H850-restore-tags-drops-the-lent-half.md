# H850. `restore-tags` drops the lent half of a command that spans slots

**State:** never released.

**Found by** a model that tested commands across slots together with `restore-tags`, before the two had met on the main branch.

**How it showed.** Eight clients each set a key of two tags by one `MSET`. After a backup and `restore-tags` of both tags, two to
five of the eight pairs differed, in four tries of four.

**Cause.** A backup may hold a command that has committed at its home, while the keys that it borrowed still have their old values.
A restored cluster finishes such commands, and the excerpt that `restore-tags` read did not.

**Fix.** The excerpt also loads the homes of its open loans, and runs the same Cancel and Return that a leader would.

**Test.** `TestCommandsAcrossGroupsComeBackWhole` in `test/operations`.
