# S201. One second of read errors makes every node delete its sound data

**State:** fixed.

**Found by** a model tester.

**How it showed.** Reads of the files in `data/` failed for one second on five nodes, as when shared storage falters. Each logged "could not keep a copy of the damaged data", and deleted all of the group's tables.
A lone voter did the same when one table's file vanished under it.

**Cause.** There were two.

- A running node took two failed reads for a lost sector. Only a start asked whether other files could be read, and the scrub did not even pause between its tries.
- The copy is a Pebble checkpoint, which reads the manifest and links every table, so it failed for the same reason. That was only logged, and the tables were removed all the same.

**Fix.**

- Between its two tries, every reader of a table reads the first block of up to eight other tables and of the log, past the page cache. If half of those tables fail, or the log does, the node exits and condemns nothing.
- One routine, `linkAside`, keeps every copy: of damaged data, after `keep`, and of a removed replica. If it fails, the node exits with the data in place, and the next start tries again. A vanished table is replaced by an empty file first, as at a start.
  The copy is made in `staging/` and then renamed, so a crash leaves no half of one.

**Rejected.** A node could go on with the group condemned and its tables in place. Compactions would keep meeting the damage, and the log would have to keep every later entry for the copy ([S203](S203-salvage-omits-the-last-writes.md)).

**Cost.** A node whose disk fails reads for a moment exits, and must be restarted. On a file system without hard links, a table with a lost sector cannot be copied, so that node needs an empty directory.
A short fault that strikes one table alone, on every node at once, still looks like five lost sectors. The group then waits, and `salvage` recovers all of it.

**Test.** In `internal/storage`, `TestReadsThatFailUnderARunningNodeCostNoData`, `TestDataStaysInPlaceUntilACopyHasBeenKept` and `TestATableThatVanishesCostsNoOtherTable` failed before the fix. Both of the tester's scripts pass.

## Every place that erases

Each call that removes a file or excises keys was read, with the question of what holds the data afterwards.

| What goes | When | What was found |
| --- | --- | --- |
| A condemned group's tables | `SetAside` | This bug. |
| Tables that the manifest does not list | Pebble, as it opens | [S202](S202-damaged-manifest-deletes-tables.md) |
| Sections that a group's root does not name | A start | S202 |
| `damaged-data-*` | A snapshot needs the room | S202: it also held the other groups. |
| A condemned group's entries | The log is trimmed | [S203](S203-salvage-omits-the-last-writes.md) |
| The replicas of a removed group, and their `damaged-*` | The register says so | [X8](X8-gone-nodes-run-again.md) |
| Rejected copies | After `keep` | They are set aside, but all at once: [X4](X4-rejected-copies-give-way-together.md) |
| A removed replica | Its leader says that the group is whole without it | Sound. One in dispute is set aside, and now its damaged data is too. |
| Data that a snapshot replaces | The new root is durable | Sound. |
| `damaged-group-*` | The group has data again | Sound. |
| That, or data that is out of date | A leader has begun to send newer data, and both do not fit | By design, or a disk that is over half full could never be rebuilt. The replacement then exists at the leader, and this replica stops counting for commits. |
| Segments of the log | A later checkpoint is synced, and Pebble has flushed | Sound. Damaged ones are moved aside. |
| A segment that a start could not write | The disk is full | Nothing in it was synced. |
| `staging/`, `archive/` and spools | A start, or want of room | They repeat what a replica holds. |
| `log/` and `data/` | `init` and `restore` | Only if an interrupted run of theirs made them. |
| Seals and markers | Once what they stood for is recorded | They hold no data. |
| Files of a backup | They are partial, or the finished manifest gives them no slot | Only in the directory being written. `salvage` only reads its inputs. |
| A source's keys | The target has adopted a move | Part of [moving slots](../moving-slots.md). `mend-slots` ([M32](M32-a-group-forgets-a-move.md)) and `import` also delete keys, and were examined apart from this. |
| A half-copied import from a lost group | `restore-groups` | It has torn collections, and the operator has accepted the loss of what is newer than the backup. |
