# I605. `backup --out s3://bucket` reports success, and writes to a local directory

**State:** fixed.

**Found by** a model that tried 0.4.0 as a user.

**How it showed.** The backup was in a directory named `s3:`, and `verify` with the same URL agreed.

**Cause.** A URL is a valid relative path.

**Fix.** Every flag that takes a file or a directory refuses a value that begins like a URL or like `host:/path`.

**Cost.** A local name of that form needs `./` before it.

**Test.** `TestAURLIsNotTakenForALocalPath` in `internal/cli`.
