# A crowd of TLS clients

## The problem

Thousands of clients start TLS at once, as after a restart. Each allows the advised second, backs off, and tries again.
With an RSA-2048 key on one core, 388 of 5,488 got in within 38 s, and the node was busy throughout. Patient, all got in within 13 s.

The limiter of [G2](bugs/G2-tls-handshakes-depose-leaders.md) was one line, oldest first. Once that line was longer than the clients' patience, every
signature was for a client that had left, and each of those had meanwhile joined the line again ([G600](bugs/G600-tls-crowd-locks-itself-out.md)).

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

## Before and after

Each figure is one run on loopback, on three cores of a busy machine, and most were at idle priority. So the times are rough. The limiter's rules were not measured apart, and no client here resumed a session.

| One node on one core, RSA-2048 | Before | After |
| --- | --- | --- |
| Patient clients | 5,488 in 12.6 s | 4,826 in 10.5 s |
| As many, who allow 1 s | 388 in 38 s | All in 13.0 s |
| 6,000 who allow 3.5 s to log in, on two cores where their script asks for three | 626 in 60 s | All within 15 s |

Then 20,000 clients came to three nodes with three groups. They allowed 1 s, and backed off for up to half of one. One open connection wrote throughout.

| Crowd | Build | Got in | Elections | Slowest `SET` |
| --- | --- | --- | --- | --- |
| Logins at all nodes, which share two cores. RSA-2048 | Before | 1,765 in 60 s | 10 | 8.9 s, and 5 failed |
| | After | All in 25 s | 0 | 61 ms |
| The same with ECDSA P-256 | Before | All in 13 s | 0 | 65 ms |
| | After | All in 8 s | 0 | 40 ms |
| The same with RSA-4096 | After | All in 128 s | 0 | 116 ms |
| Replayed hellos, all at one node on one core. RSA-2048 | Before | 308 in 40 s | 1 | 16.6 s, and 3 failed |
| | After | All in 169 s | 0 | 276 ms |

A patient client logged in beside each crowd, again and again. Before, it waited 21 s in the first and timed out in the last. After, its longest wait was 3.5 s.

**The last crowd takes nearly four times as long as its signatures.** At first it makes 14,000 attempts a second, and only a quarter of the core goes to handshakes. Most of the rest accepts and closes sockets, 40 points of it in system calls.
Closing failed handshakes at once did not change that: about 1,970 got in within 17 s either way. Holding the excess as bare sockets might, and was not tried.

The machine allows a process 20,000 files, so no one node held all 20,000 clients. Those of the last crowd hang up once they are answered.

Our first generator of logins got only 242 in, while a patient client needed 0.2 s. It had the same disease: its 20,000 goroutines shared one core, and read their answers too late. It now computes one hello at a time, and starts a client's second when that dials.

## The test that failed on a busy machine

`TestTLSHandshakesDoNotFillTheRunQueue` had failed once. Beside six busy loops and several copies of itself on three cores, it failed in 7 of 240 runs of one port with the old limiter, and in none of 240 with the new.

The test was right. In the three failures that we traced, the run queue leapt from one goroutine to over a hundred, and then shrank by about one for each signature. Up to 32 were signing at once, on four processors.
So they seem to have passed the limiter, waited for something else, and woken together. We did not find for what; the garbage collector is a guess. The old limiter held nothing, and so could not bound that. A turn that is kept does.
