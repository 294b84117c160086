# C206. A voter that missed joins refuses the new voters, so a connected majority has no leader

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** One node was down while two others were replaced by nodes that joined. Two more died, and the first returned. The three sound voters answered `CLUSTERDOWN` for the 45 s watched.

**Cause.** A handshake binds names, so a caller with an unknown ID is refused. The register came only over a link, or from nodes that were already known.

**Fix.** A node offers its register to the HTTP port of each silent member of its groups, in a request signed with the cluster key. The member fetches it if it is newer, and has its own cluster ID.
A node with no cluster ID takes no offer. That is what went wrong in [K160](K160-earlier-cluster-offers-a-seed.md), and it is why [U10](U10-wiped-founder-needs-a-seed.md) stays.

**Cost.** Once the register has changed, a node makes up to eight calls every two seconds to members that are down.

**Test.** `TestAVoterThatMissedAJoinElectsALeaderWithTheNewVoter`. In the tester's script a write now commits after 2 s.
