# C3. An earlier process of a node resumes, and votes

**State:** partly fixed.

**How it showed.** A machine hung, and another took its name. Later the first resumed, logged that its disk was an old copy, and voted all
the same. A write was lost, with two witnesses in reach. A virtual machine that is restored with its memory did the same, and so did two
machines that different cluster files gave one name.

**Cause.** An accusation withdrew only the trust that a seal gave, and not a proof. A witness did not notice a count that fell within one
process. And a new process could be proved before the voters that might meet the old one had heard of it.

**Fix.** An accusation withdraws a proof too (`7c77987`). A replica is proved only once every majority holds a witness of its process
(`270e73a`, called C3b). A process also loses its proof when a peer has met another under its name (`857687a`). Two cases are open. With the
relay off, the only witness may have no link to the old machine, and a third node is elected by both. And a name may go to a second machine,
back, and to the second again, while the laggards restart: the second has the higher count, so no record accuses it. The complete fix is to
put the log's epoch in the list of members. A proof becomes a change of members that names the new epoch, and votes and acknowledgements
from any other epoch count as a suspect's. Three of the other four hold that entry, so every majority with the old machine includes one, and
Raft elects only a log that has it. That changes what an entry does, so it needs a new level, and has not been tried. No fix is possible for
a machine that is restored with its memory if no node in reach saw it later: it and two laggards have the same states and get the same
messages as if it had only been paused.

**Cost.** Each accusation costs one more proof. With the relay off, a rebooted node needs links to three of the other four before it counts,
and its status names those that it lacks. While two machines run under one name, each keeps losing its proof, so a group that needs that
node refuses writes.

**Test.** `go test ./internal/sim -run 'TestAHungMachine|TestAMachineThat|TestASecondMachineThat|TestAFirstMachine'`, and the script
`disk_too_few_witnesses` of `internal/core`. The tests of `270e73a` were seen to fail without it. The two open cases are marked as expected
to fail. On real processes the hung machine holds, and so do two addresses with the relay on or off. With the relay on, the first
reproduction's write is now refused; without `857687a` it is confirmed and lost. A variant that confirms it, since the old machine is paused
meanwhile, loses it at `f3c4fdb` and holds now.

**Review.** One reviewer found the machine that gets its name back (X7, partly mended by `857687a`), and the cost with the relay off. A
second staged what is left of X7, and found that a replica which lacked witnesses said only that it was catching up (`c650880`).
