# O1409. A certificate that no client can accept replaces a good one

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** A node's files were replaced by another host's pair, by a chain whose intermediate had expired, and by a certificate that was not valid yet. It took each, and new connections failed.
`doctor` shows the error, but advises to start or replace the node. Putting the old files back cures it.

**Cause.** `setCertificate` in `server/secrets.go` checks only the key, and the leaf's end date.

**What to try.** On a reload, check the node's hosts and both dates of the whole chain, and verify it against `--tls-ca` if there is one. A file that is refused is already tried again. Nothing was tried.

**Test.** `TestACertificateThatNoClientAcceptsReplacesNoSoundOne` in `internal/server` is expected to fail.
