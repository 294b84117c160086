# U19. After an interrupted `restore-groups`, `mend-slots` shut the backup out

**State:** fixed. It was never released.

**How it showed.** An outside tester, a model, killed `restore-groups` while it sent a lost group's slots, in a cluster where no slot had ever moved. Nobody served a third of the slots, yet `doctor` found nothing.
`mend-slots --accept-loss` then gave them, empty, to another group. `restore-groups` now saw nothing to restore, so only a new cluster could take the backup's 3,003 keys.

**Cause.** `doctor` compared the groups' records only if some slot had moved. And the mend took an unfinished restore for a forgotten move ([M32](M32-a-group-forgets-a-move.md)).

**Fix.** `doctor` also compares them if a group has been removed. If a slot's last owner is removed and no other group holds it, both commands say to run `restore-groups` again. The mend then refuses without `--no-restore`.

**Test.** `TestTheSlotsOfARemovedGroupAreLeftToARestore` in `internal/admin/moves` covers the finding, and `TestLostGroupsAreRestoredWhileTheOthersServe` the two commands. The tester confirmed the fix on real processes.
