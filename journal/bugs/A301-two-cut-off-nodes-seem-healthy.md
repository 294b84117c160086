# A301. Two nodes that are cut off together say that they are healthy

**State:** fixed.

**How it showed.** A model tester cut two nodes off from the rest. They served no key, but `/healthz` gave 200, and their slot maps named only each other, which trapped cluster clients.

**Cause.** A node counted as cut off only if it heard no peer at all.

**Fix.** A node none of whose replicas has had a way to a majority for about 3 s calls on other groups' voters, as in [L205](L205-last-voter-refuses-other-groups.md). Unless they answer, it marks itself and the peers that it hears as down. It refuses no more requests than before.

Two nodes that are also cut from each other still name each other beside the healthy ones, since all that they do not hear look alike.

**Cost.** If a cluster has lost every majority, its remaining nodes give 503.

**Test.** `TestTwoNodesThatAreCutOffTogetherSteerClientsAway` in `internal/sim`.
