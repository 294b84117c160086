# U241. The import did not know the last release's copies for its own

**State:** fixed. It was never released.

**Found by** a model tester.

**How it showed.** With a state directory of 9e828116, each string, stream, and hash with expiring fields that the source had changed was left stale, and listed as another client's.

**Cause.** That release worked their digests out otherwise. The test of the conversion made its "old" digest with the new code.

**Fix.** An old digest is marked as such, and checked by the old formula. The test has digests that the old code gave.

**Cost.** The old digest leaves out expiring fields, so a hash is still listed if its copy has one that the source lacks or has changed: another client may have written it.
The old state has no history of the source. A missing key therefore takes `--new-source`, and so does a changed one unless the server has never loaded, flushed or evicted keys. A server that restarted empty, and whose clients then wrote every copied key again, passes that check.

**Test.** `TestTheLastReleasesLedgerIsResumed` in `internal/importer`.
