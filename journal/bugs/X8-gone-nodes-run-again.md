# X8. Nodes that were declared gone serve a restored group's slots, and then erase what they acknowledged

**State:** partly fixed.

**Found by** a model that listed the losses which the manual admits. A model tester then showed the erasure on a healthy group, after a `restore-groups` that had failed.

**How it showed.** `restore-groups --gone` removes a group. If its nodes run again, they serve until they hear of that. Each then erased its replica, with every write since the backup.
A running node also deleted that group's `damaged-group-*`, which was the only input for `salvage`.

**Cause.** The removal of a group was taken for proof that its data has a replacement. That holds for `remove-group`, and not for a group that is given up.

**Fix.** A replica of a removed group is erased outright only if its own data says that the group has retired, which it does once other groups have all its slots.
Any other is first set aside in `given-up-group-*`, with the end of its log, where `salvage` reads it and only an operator deletes it. Damaged data is renamed in the same way.

**What is left.** Until they hear of the removal, a majority of those nodes still gives old answers, and acknowledges writes that the restored group lacks. Those can now be salvaged, but do not reappear by themselves.

Take two runs in which a group's nodes are cut off from all others. In one nothing else happens, and promise 5 requires them to serve. In the other an operator declares them gone. They receive the same messages in both, whether or not they restart.
So only a group that needs the catalog's leave to serve could be stopped, and then a catalog without a majority would stop every group. That was not built. Asking for leave only at a start would cover the nodes that restart, at the same price after each power cut.

**Cost.** A replica that missed the last move of an ordinary `remove-group` leaves a needless copy, which the log names. At first others did too ([S242](S242-remove-group-leaves-copies.md)).

**Test.** `TestTheDataOfAGroupThatWasGivenUpCanBeSalvaged` in `test/operations` fails with the fix taken out, and marks the old answer as expected. `TestDamagedDataThatIsKeptAsideOutlastsItsReplica` in `internal/storage` covers damaged data.
