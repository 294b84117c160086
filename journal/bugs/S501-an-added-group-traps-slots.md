# S501. After the restore of an older backup, slots move into an added group and not out of it

**State:** fixed.

**Found by** a model tester, on real processes. The release does not have it.

**How it showed.** A backup of level 4 was restored, and a group was added before `finalize`. That group was at level 5. A move out of it sent its data again and again for a minute, and was then aborted, at times for a false reason.

**Cause.** `add-groups` took the catalog's level for the cluster's, and `restore` founds the catalog at the newest. Nothing refused a move to a lower level before its first parcel.

**Fix.** A new group gets the highest level of the other groups, but none above the catalog's. A command that moves slots refuses at once if the target is below a source, as after an interrupted `finalize`, and says to run that.

**Cost.** A move that is ordered while `finalize` is running may be refused, and must be ordered again.

**Test.** Without the fix, `TestAddedGroupsGetTheLevelOfTheOthers` failed with `a new group gets 5`, and `TestAMoveToALowerLevelIsRefusedAtOnce` with `a move from level 5 to level 4 gets <nil>`.
They use no goroutine or clock, and were not repeated. The tester's script passes.
