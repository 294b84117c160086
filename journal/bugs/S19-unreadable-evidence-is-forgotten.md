# S19. A node forgets that its disk is old if it cannot read the file that says so

**State:** open.

**How it showed.** A review of the fix for [S4](S4-unreadable-sector-stops-every-start.md) made every read of `DOUBT` fail during one start, in the store alone. The replicas that were known to be old were
plain suspects from then on. So they count as having state in a unanimous election, against [C2](C2-known-old-disks-elect.md). No lost write was staged from it.

**Cause.** A record that cannot be read is taken for an empty one, and then written anew. That only takes away what `vouch` may do, which was safe until the record also held evidence of loss.

**Fix.** None was tried. What is left to try is to take a record that exists and cannot be read, or fails its checksum, for evidence of loss.

**Cost.** None, since nothing was changed.

**Test.** `TestAnUnreadableRecordOfDoubtErasesNoEvidence` in `internal/storage` shows it, and is expected to fail.
