# S4. One unreadable sector keeps a node from ever starting

**State:** fixed.

**How it showed.** An injected `EIO` anywhere in `log/`, even in a segment that nothing needs, or in `COPIES-N` or `IDENTITY`, ended every start. The operator could only wipe the node.

**Cause.** A start passed read errors on, though a failed checksum in the same place costs little or nothing.

**Fix.** The file is read twice, and then taken for damaged (`da47497`). That also covers `IDENTITY`, and a segment that cannot be opened (`c398f6d`).

**Cost.** An error that outlasts both reads, 100 ms apart, and then passes costs what damage would. In the last segment that is the node's trust and the end of its log. In `IDENTITY` it is the
log and the data, which are set aside and not deleted. A directory that cannot be listed still ends the start.

**Test.** `go test ./internal/storage -run 'TestAnUnreadableFile|TestAnUnreadableIdentity|TestASegmentThatCannotBeOpened'`. The first is the first reproduction. Each was seen to fail without its fix.

**Review.** One reviewer found by reading that `da47497` left out `IDENTITY` and the opening of a segment. A second showed both, and wrote `c398f6d`.
