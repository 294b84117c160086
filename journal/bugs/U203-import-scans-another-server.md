# U203. The import scanned another server than the source, and said `Verified` with nothing copied

**State:** fixed.

**Found by** a model tester, on 9e828116.

**How it showed.** A cluster of one node gives no host in `CLUSTER SLOTS`. The import scanned that port on its own machine.

**Cause.** An announced address was trusted. e5802c59 completed an empty host, which closed the tester's case. A cluster that announces an address which leads elsewhere from the import's machine, as behind NAT, still showed it.

**Fix.** Each announced server must be a primary, and its own slot map must share a node ID with the source's.

**Cost.** One more command for each primary in a survey.

**Test.** `TestImport/scans_no_server_of_another_cluster` in `test/importing`, and `TestALoneClusterNodeIsReachedAtTheGivenHost` in `internal/importer`.
