# H6. A node deletes files that are not its own

**State:** fixed.

**How it showed.** `init` took a directory that held somebody's folder named `staging`, and `serve` deleted that. `backup` refused a fresh volume for its `lost+found`.

**Cause.** The data directory was checked for three names only, and a backup's for any name at all.

**Fix.** One rule says what is empty: nothing but `lost+found` and hidden names. `init`, `restore` and `serve` refuse any other directory that is not a node's, before they write to it. A node's own leftovers do not count.

**Cost.** Other files can no longer be put into a data directory before its first use. A directory that an earlier release claimed is not checked.

**Test.** `empty_test.go` in `storage`, and `TestABackupMayGoToTheRootOfAFreshVolume` in `admin/backup`.

**Review.** Nobody else has tried to break it yet.
