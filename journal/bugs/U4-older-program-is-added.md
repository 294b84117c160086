# U4. A node is added to a group whose level its program lacks

**State:** fixed.

**How it showed.** A spare that ran `3f89889` started beside a cluster of level 4, since links agree on level 3. `replace` made it a learner. The spare stopped at the group's data, and the command went on waiting for it.

**Cause.** A raise checks the programs of the members, but nothing checked the program of a node that joins after it.

**Fix.** Before any step that adds a learner, the operator's loop compares the node's newest level with the group's, and ends with an error that names the node. That covers `add`, `replace` and `drain`.
A refusal by the leader would be repeated until the command's patience ended, so the check is not there.

**Cost.** None. A node that is restarted with an older program after it has joined still stops, and says why.

**Test.** `go test ./internal/admin/operate -run TestNoNodeJoins`, and `HOLDFAST_FULL=1 go test ./test/operations -run TestANodeOfTheLastReleaseIsNotAdded`, with the real `3f89889`.
