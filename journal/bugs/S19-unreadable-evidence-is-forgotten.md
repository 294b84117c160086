# S19. A node forgets that its disk is old if it cannot read the file that says so

**State:** fixed.

**How it showed.** A review of the fix for [S4](S4-unreadable-sector-stops-every-start.md) made every read of `DOUBT` fail during one start, in the store alone. The replicas that were known to be old were
plain suspects from then on. So they count as having state in a unanimous election, against [C2](C2-known-old-disks-elect.md). No lost write was staged from it.

**Cause.** A record that cannot be read is taken for an empty one, and then written anew. That only takes away what `vouch` may do, which was safe until the record also held evidence of loss.

**Fix.** Since `6002a67`, a record that exists and cannot be read, or fails its checksum, counts as evidence of loss. The replicas that were suspect already then count as old. Those that were
trusted are not touched, with a seal or without.

**Cost.** A replica that only lacked a seal, and whose `DOUBT` is damaged before a leader has proved it, counts as old. If that befalls most of a group, it waits for `vouch --accept-loss`.
A record that has been deleted is still taken for none, as in a directory of a program that kept none.

**Test.** `go test ./internal/storage -run RecordOfDoubt`. `TestAnUnreadableRecordOfDoubtErasesNoEvidence` is the first reproduction, which failed before the fix and passes with it.

**Review.** A second model read the fix beside the rest of the record's rules, and found no fault. It staged no case of its own.
