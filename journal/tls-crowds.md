# A crowd of TLS clients

## The problem

Thousands of clients start TLS at once, as after a restart. Each allows the advised second, backs off, and tries again.
With an RSA-2048 key on one core, 388 of 5,488 got in within 38 s, and the node was busy throughout. Patient, all got in within 13 s.

The limiter of [G2](bugs/G2-tls-handshakes-depose-leaders.md) was one line, oldest first. Once that line was longer than the clients' patience, every
signature was for a client that had left, and each of those had meanwhile joined the line again.

## The design

Two model testers had advised dropping closed connections first and serving the newest. Both are taken. Neither is enough alone.

| Rule | Why |
| --- | --- |
| The newest hello goes first. | Dropping the closed from a line that serves the oldest leaves at its head a client that is just about to leave. |
| One in eight is the oldest, and those that have left do not count. | A stack alone never closes the sockets at its bottom, and starves an operator. A client that outwaits the crowd's timeout becomes the oldest. |
| Later steps go in order, with one hello in each round of them. | In a single stack the second step of a handshake is buried under new hellos, and its signature is wasted. With strict priority, strangers that send a byte at a time would keep every hello out. |
| A step keeps its turn while it computes, and fewer than half of Go's processors have one. | The old limiter held nothing, so every processor could be signing, the loop's included. |
| The kernel is asked whether the client has hung up, at each turn until the node's first answer. | Afterwards a client may rightly have sent its last step, its commands and its close together. So a client that is asked for a second hello, sends it and leaves, can still cost a signature. |

These alternatives were weighed and not built:

- **The accept queue as the only queue.** A bare socket is cheaper to hold and to drop. But accepting does not bound computing: clients can connect first and send their hellos together, or hold back their second step.
  The HTTP port has no accept queue either. So the limiter stays, and it alone orders handshakes. The accept queue still starts only when clients give up on requests.
  A failed handshake used to pass through the poller, where its hang-up counted as such a client, and a profile showed the crowd starting the accept queue too. It is now closed at once.
- **Waiting in `GetConfigForClient`,** which sees a whole hello just once. It leaves the key exchange of TLS 1.2 to a second mechanism.

## Tickets

Each process used to make its own ticket keys, so a restart voided the tickets just when they were needed. They are now derived from the cluster key and the day.

A derived key is only as secret as the cluster key, whatever its date. Under TLS 1.2 that would let a key that leaks next year open the traffic recorded today, so only TLS 1.3 shares keys.
Go resumes that version only with a fresh key exchange. What remains is that the key's holder can pose as a node to a client that resumes. It could already pose as one to the other nodes.
Random keys that are passed through the catalog would avoid this, but would put a secret in the log and its backups, and would be missing just when a whole cluster starts.

A ticket is opaque, and a node that cannot open one makes a full handshake. So this needs no level.
