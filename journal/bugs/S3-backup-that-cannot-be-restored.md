# S3. `backup` says "done" for a backup that cannot be restored

**State:** fixed.

**How it showed.** A proxy changed one bit of a backup on its way from the leader. `backup` said "done". `restore` later said "checksum matches", and then that the snapshot was damaged.

**Cause.** `backup` never checked the stream's own checksums, and made the manifest's SHA-256 from whatever arrived. Neither it nor `salvage` synced the parent of the directory that it made.

**Fix.** Each file is checked once it is saved, and fetched again if it is bad. New directories are synced (`e452f45`).

**Cost.** One more read of each file.

**Test.** `go test ./test/operations -run TestABackupThatIsDamagedOnItsWay` (`a050c18`) was seen to fail without the fix. The first reproduction was run again, and its backup restores.
`TestABackupSyncsTheDirectoriesThatItMakes` covers the syncing of the directories.

**Review, by a model.** Two reviewers read it and found no fault. The second wrote the test, which the fix had lacked.
