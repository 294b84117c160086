# L6. Traffic on gray links fills the majority's own lines

**State:** partly fixed.

**How it showed.** A majority's links are sound, and its lines have four times the room that the load needs. Yet its requests get `TRYAGAIN` under a
leader of its own, in 3 of 240 simulated gray graphs on narrow lines. In one earlier case such a leader resigned.

**Cause.** The resends and copies that nodes spend on their bad links share those lines. The sound links are then cut, for a queue or a loss that is
real.

**An attempt that failed.** [The patch](../spikes/no-copies-on-gray-links.patch) sends no copies on a link that loses over 42% while the node has
[proof](L1-line-with-room-taken-for-full.md) of a full line, and has seen a queue. Of the eight graphs that the tests of L2 and L6 name, four failed without it and three with it.

**Fix.** Once a sound link has been congested, [gray links give way first](../suspicion.md#gray-links), and regrow slowly.

**What is left.** A gray link that returns from an outage still sends a burst, for which a sound link is cut. That costs tens of requests, where it cost hundreds.

**Cost.** Nodes behind gray links get less of a full line.

**Test.** `go test ./internal/sim -v -run GrayLinksLeaveRoom` is marked as expected to fail, and shows the bug. It tells this bug from
[L2](L2-gray-leader-sheds-and-stays.md) only by where the leader is.

It shows by chance, so a change of timing may hide it again. Two of about 600 graphs showed it, 46 and 340, each with only one of six random draws.
It was hidden again, so the test now tries up to twelve draws each of graphs 155 and 150. About one in four shows it.
A fixed staging was tried, in which all links to the two other voters are bad in one way. None of 54 showed it: nine kinds of fault, with three sizes of buffer, with and without relays.

**Review.** Nobody else has tried to break it yet.

**What a user would see.** A connected majority's requests get `TRYAGAIN`, though its lines have room for the load.

**What it takes, and how often.** Bad links to the other voters share narrow lines with it. It costs a few requests, in under 1% of such simulated cases.
