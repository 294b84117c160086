# O1215. A follower never reads renewed credentials for its bucket

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** The shared credentials file got a new key, and the old one expired. The follower sent the old one for ever.

**Cause.** The settings were loaded once for each process.

**Fix.** After any request has failed, the next one loads them again.

**Rejected.** Reloading only after `ExpiredToken` and its like needs a list of every store's codes.

**Cost.** While the store refuses at once, the follower loads the settings up to four times a second.

**Test.** `TestRenewedCredentialsAreReadOnceTheOldOnesFail` in `internal/admin/files`.
