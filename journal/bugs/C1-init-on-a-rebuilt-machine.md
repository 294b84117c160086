# C1. `init` or `restore` on a rebuilt machine makes a trusted, empty voter

**State:** fixed.

**How it showed.** A script ran `init` whenever the directory was empty. Three machines were rebuilt while the other two were out of reach,
or one was rebuilt beside two founders that had never run with it. They elected a leader, and every key read as absent. The check of the
promises found the second form by itself, as P2.

**Cause.** A new directory was trusted unless an old seal was still there. Nothing on a rebuilt machine shows that the node has promised
something before.

**Fix.** A new directory always starts suspect, so the first election needs every voter (`93c20e8`). If peers then accuse three such nodes,
they count as empty, and the group waits (`7ee0737`). `status` and `doctor` name the founders that a new group waits for (`c650880`). The
form in which every founder of a group has been replaced is [C1b](C1b-former-founders-given-to-init.md).

**Cost.** A new cluster waits for all the voters of each group, or for `vouch`, and a single node for its first second. To three founders, a
birth with the other two still off looks exactly like the second form above, so some such cost cannot be avoided.

**Test.** `go test ./test/operations -run TestInitOnThreeRebuilt`, which fails at `f3c4fdb`. The first reproductions, on real processes with
`init` and with `restore`, and the schedule of P2 were run again, and hold. So do a birth whose nodes start 3 s apart, and one of three
founders with `vouch`.

**Review, by a model.** One reviewer found that three accused nodes still counted as having state (X5, mended by `7ee0737`). A second found that `vouch
--accept-loss` then never ended the wait; see [C2](C2-known-old-disks-elect.md).
