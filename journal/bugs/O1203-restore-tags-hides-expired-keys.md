# O1203. `restore-tags` leaves out expired keys, and says that all is as in the backup

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** A driver's hold came back without the offer whose expiry should have freed it. No event was sent, and the command said that every key was as in the backup.

**Cause.** A key that has expired, or will within 2 s, counts as equal to an absent one. Nothing counted those.

**Fix.** The command lists such keys, and hashes that have lost fields so. Its last line gives their number in the place of "every key", and says that no subscriber is told.

**Rejected.** Writing each with a short TTL would send its event, but would also bring an expired lock back for that long.

**Cost.** None.

**Test.** `TestRestoringATagNamesTheKeysThatHaveExpired` in `test/operations`.
