# U24. The import could not finish on several ordinary sources

**State:** fixed. It was never released.

**How it showed.** A stream never verified if it had an entry released by `XNACK`, or came from Redis 6 with a deleted entry pending. A file of Redis 8.6 or 8.8 with a stream was refused whole.
One lost connection ended a scan. It could not show the client certificate that Redis asks for by default, take a database other than 0, or resume from a promoted replica.

**Cause.** The copy of such a stream has a consumer, or a greatest deleted ID, that the source lacks. The rest was not built.

**Fix.** The wanted value is given those first. The new formats are read, a scan is retried, and there are `--from-tls-cert`, `--database` and `--new-source`.

**Test.** `testFilesOfOtherVersions`, `testLostConnections`, `testClientCertificate`, `testAnotherDatabase` and `testSourceMoves` in `test/importing`.
