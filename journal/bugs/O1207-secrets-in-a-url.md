# O1207. Secrets in an `s3://` URL are printed, and stored in the names of objects

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** `s3://KEY:SECRET@bucket/x` was refused with a message that quoted it. With `s3://bucket/x?secret-access-key=...` the backup succeeded, and every object's name held the secret.

**Cause.** The check of a URL came at its first use, under callers that add the path to any error. It allowed a `?`.

**Fix.** The command line refuses both forms before any command runs, and does not quote them.

**Cost.** A backup under a prefix with a `?` must be copied to another before it can be read.

**Test.** `TestAURLIsNotTakenForALocalPath` in `internal/cli`.
