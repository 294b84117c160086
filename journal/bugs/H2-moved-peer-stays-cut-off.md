# H2. A peer that moves stays cut off

**State:** fixed.

**How it showed.** Three of five nodes restarted with new addresses behind their names, and no write was taken for 27 s. A node that restarted behind a stale NAT entry was still cut off after 200 s.

**Cause.** Names were looked up every 30 s, and the sources of packets were never read.

**Fix.** The name of a peer that is out of reach, or calls from elsewhere, is looked up twice a second. A packet's source is used once the peer has acknowledged a challenge sent there. [Sick hosts](../sick-hosts.md) has the rules.

**Cost.** A new process is answered only on the host that the file or the name server gives, so a name server's cache still delays one that has a new IP address. A dead peer with a name costs each of its peers two lookups a second.

**Test.** `TestPeersThatReturnAtNewAddressesAreFoundPromptly` in `server`, and `addresses_test.go` in `node`.

**Review.** Nobody else has tried to break it yet.
