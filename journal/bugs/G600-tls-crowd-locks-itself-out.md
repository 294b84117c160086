# G600. A crowd of TLS clients locks itself out

**State:** fixed.

**How it showed.** 6,000 clients connected at once to a node with one core and an RSA-2048 key. They allowed 3.5 s, and then tried again. 626 logged in, and then nobody did for the rest of a minute.

**Cause.** Handshakes waited oldest first, and nothing noticed that a waiting client had left. So the node signed only for clients that had gone.

**Fix.** The newest handshake begins first, and none is computed for a client that has hung up. Sessions of TLS 1.3 resume at any node. See [the design](../tls-crowds.md).

**Cost.** Handshakes use at most about half of a large node's processors. The cluster key now [guards resumed sessions too](../../docs/configuration.md#resumed-sessions).

**Test.** `go test ./internal/server -run 'HasLeft|TLS12'`, which was seen to fail without the fix: the node signed for all of 200 clients that had left. `go test ./internal/gateway/limiter` checks the order.
