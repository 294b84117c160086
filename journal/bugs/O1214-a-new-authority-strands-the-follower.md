# O1214. A change of the TLS authority stops a history for good

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** The operator followed the manual. After the node's next restart the follower stood still, and said only that "no leader answers".

**Cause.** Commands read `--tls-ca` once, and the follower dropped the survey's reason.

**Fix.** Any command that talks to the nodes' HTTP port reads the file again when it refuses a certificate. The follower's warning quotes why a node could not be asked.

**What is left.** The system's authorities, which `--tls` uses, are read once by Go's library. `import` also reads its files once, but gives up after a minute and can be resumed.

**Cost.** None.

**Test.** `TestAClientReadsItsAuthorityAgainWhenItRefusesACertificate` in `internal/admin/api`.
