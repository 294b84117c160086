# Q305. A join takes an address with a line break, and a backup trips over two kinds of file

**State:** fixed.

**How it showed.** A model tester joined a node with `--listen-client`, and a `--client` host that had a space, LF or CR. `CLUSTER NODES` then held that text.
It also found that `verify` refused a manifest which had been saved with a byte-order mark, and that a resumed backup kept the partial file of a group that had since been removed.

**Cause.** An address was only checked by listening on it, which `--listen-client` avoids. The manifest was taken for a file that no editor touches. The backup's last step looked only for whole files.

**Fix.** A join refuses blanks and control characters. The manifest's mark is skipped, and partial files are removed with the unlisted ones.
The check is not in the register's own validation, because a stored register that has such an address must still open.

**Test.** `TestAJoinWithBlanksInAnAddressIsRefused`, `TestAManifestMayHaveAByteOrderMark` and `TestAFinishedBackupKeepsNoPartialFileOfARemovedGroup` failed before the fix. The tester's probes were not run again.
