# K101. A node that starts with an older key file takes a removed cluster key back

**State:** open.

**How it showed.** A node ran with a key file that had retired a key, and was restarted with the file from before `holdfast key remove`. It
served, and accepted the removed key again. A running node refuses that file.

**Cause.** Only the key file records which keys are retired. A node that starts has no earlier file to compare it with.

**Fix.** None was tried. Left to try: record the digests of retired keys in the data directory, and refuse to start with a file that accepts
one of them. That does not cover a machine whose disk and key file are restored together. For that, peers must tell each other the retired
digests, which changes the protocol, and so needs a level.

**Cost.** None.

**Test.** `go test ./internal/server -run ARestartWithAnOlderKeyFile`, which is expected to fail.

**Review.** There is no fix to review.
