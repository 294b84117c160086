# M201. A parcel of other slots, or a mend's second round alone, stops every replica

**State:** fixed.

**How it showed.** After [M200](M200-a-move-after-a-large-reply.md), the model that fixed it looked for every other error or panic that an entry can raise in all replicas alike. Two showed, both in unit tests only.

- A source whose disks have gone back uses an epoch again, perhaps for other slots. If the target still has the old move open, it took the new parcel for corrupt data, and stopped. So it did for any malformed edit,
  and a malformed item for the cleanup queue stopped it at the next sweep.
- `AssignSlots` at epoch 0, in a group that has never been in a move, followed a nil pointer. `mend-slots` never sends that, but `POST /moves` lets it through.

**Fix.** A parcel is checked whole before any of it is applied, and is refused with a reply. The mend answers from the record that it was given. Neither needs a level: no replica got past such an entry, and no program makes the malformed edits.

**Cost.** A parcel's edits are read twice.

**What was checked.**

| Way to stop | Finding |
| --- | --- |
| A request that does not decode | Only its size could cause that. Commands, transactions, batches, looks and notes of watches are bounded where they are made, and now also by the leader. |
| `ErrCorrupt` in `kv` and `keyspace` | Outside the import, each takes a stored pair that no command writes. |
| A meter that stops inside a sweep | The cleanup begins no collection that it cannot finish, and a reclaim that is stopped is undone. |
| A cursor into the journal | It is used only if this group packed the parcel that it ends. |
| Large stored replies | A script's error is cut at 16 KiB. A batch's reply may pass `MaxReply` by 256 KiB, which a step has room for. |
| Panics in commands | `FuzzEntries` ran 645,000 commands with extreme arguments at levels 4 and 5, alone and in scripts, and let the meter run out in a third. It found nothing. |
| Steps in any order, while groups go back | `FuzzMoveSteps` found the nil pointer, and nothing more in 29,000 actions. |
| The largest value of each kind | They pass moves, snapshots, backups and restores on real processes. |

The catalog's entries, changes of members and the inside of the Lua interpreter were not examined.

**An option that lost.** To recover from every panic and reply with an error would hide a fault of one replica, which would then say "not applied" of a write that the others had applied.

**Test.** `go test ./internal/kv -run 'AParcelOfOtherSlots|AMalformedParcel|FuzzMoveSteps'`. Each failed before the fix.
