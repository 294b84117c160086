# O1414. An intermediate certificate expires with no warning

**State:** open.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it shows.** A chain's intermediate ended in a day, and its leaf in 90. The metric said 90 days, so `HoldfastCertificateExpiring` and `doctor` were silent. Once it has ended, every new connection fails.

**Cause.** `status` in `server/secrets.go` reads only the leaf.

**What to try.** Report the earliest end in the chain. [O1409](O1409-a-wrong-certificate-replaces-a-good-one.md) needs the same walk. Nothing was tried.

**Test.** `TestTheExpiryOfAChainIsThatOfItsFirstToExpire` in `internal/server` is expected to fail.
