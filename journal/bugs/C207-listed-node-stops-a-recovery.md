# C207. A joined voter can finish no census once the cluster file lists a node that has never run

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** A node was appended to the cluster file, and the power failed before it had run. A voter that had joined by a seed had the longest log. No group got a leader, even after the listed node was started, as the status advised.

**Cause.** The joined node discarded each answer whose sender knew of more nodes. Only the catalog's leader could have told it of the appended one.

**Fix.** A node whose cluster file is a copy fetches a peer's longer one over HTTP, once an answer has shown that it lacks nodes.

**Cost.** None. In a small cluster the groups still wait until the listed node runs, is retired, or an operator vouches, since [no census leaves a node out](K9b-census-leaves-a-node-out.md).
The tester's script demands a leader before that, and so still exits with 1. It now shows a leader in every group once the listed node starts.

**Test.** `TestAJoinedNodeLearnsOfANodeThatIsListedAndHasNeverRun`.
