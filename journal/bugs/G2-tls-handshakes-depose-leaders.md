# G2. A burst of TLS handshakes deposes every leader on a node

**State:** fixed.

**How it showed.** One recorded hello, replayed on 1,000 connections to either port, cost a node with an RSA key its four leads. So did
8,000 honest clients that connected at once.

**Cause.** The handshake ran inside a connection's first read, before any of the gateway's limits. So any number ran at once, ahead of the
node's loop.

**Fix.** `218b93a` puts both ports behind the turnstile of [G1](G1-http-requests-depose-leaders.md). A client's connection leaves it when
its handshake is over.

**Cost.** A node whose processors are full makes fewer handshakes. The 8,000 clients took 9.0 s to get in, where they had taken 6.7 s and
caused elections.

**Test.** `go test ./internal/server -run TLSHandshakes`, which was seen to fail without the fix. The replayed hellos were run again, on
each port: there was no election, and the slowest `SET` took 0.01 s. The 8,000 clients were run only with the first version of the fix.

**Review, by a model.** Two readers who did not write the fix read it. The second looked for work that a stranger can ask for after the handshake: Go's
TLS allows only 16 key updates or empty records in a row. The test took its ports from the range that outgoing connections use, and so could
have failed beside other tests. `151a325` mends that.
