# X4. After `keep`, all rejected copies give way together, and the group depends on one disk

**State:** fixed.

**Found by** a model that reviewed the code ([code review](../code-review.md)).

**How it showed.** An operator keeps one copy of five. The other four set their data aside at once, and wait for snapshots. If the kept disk dies meanwhile, no replica has data in use, and the group can only be salvaged into a backup and restored.
The simulator shows that in every run.

**Cause.** A rejected copy gave way as soon as a kept one led, which is before any replacement exists.

**Fix.** While the leader has the only kept copy among the voters in contact, the rejected voter with the lowest ID waits until another voter has been rebuilt. It goes on applying the log.
If the kept disk dies, the operator runs `keep` for that node, and the group goes on with every entry. The rule is local, so it needs no level.

That first fix let the waiting copy help to commit, and wait for a full disk, which lost a write. See [S240](S240-rejected-copy-that-waits-counts.md).

The copies that are set aside now also hold the end of their logs ([S203](S203-salvage-omits-the-last-writes.md)).

**Rejected.** Rebuilding one at a time protects no more, and delays the majority that writes need. Keeping every copy in use until its snapshot has arrived would need a new way to ask for a snapshot.

**Cost.** The last rebuild begins after the first has ended, and not beside it. With five voters, writes resume no later. A group with only one other voter in contact has nobody to wait for, and behaves as before.

**Test.** `TestAGroupOutlivesTheOnlyCopyThatWasKept` in `internal/core` fails with the fix taken out. The loss of the kept disk was not staged on real processes.
