# X39. Some groups wait for an operator though all their voters are up

**State:** open.

**How it showed.** These are costs of the fixes of [C5](C5-old-cluster-files.md), [K9](K9-former-member-rolled-back.md) and [C1](C1-init-on-a-rebuilt-machine.md). `f3c4fdb` recovered from the first alone. The test stages that one, and the script `members_extent` demands the wait.

**Cause.** An emptied node cannot know that its cluster file is current, and a short list of voters may be one that the group has left.

**What was tried.** Without these waits, those three bugs lost writes. Nothing else was tried.

**Left to try.** Nobody has shown that every one of these waits is needed. The model check could be run with each taken out in turn.

**Test.** `TestAGroupRecoversAloneFromAPowerCutThatKillsOneDisk` in `internal/core` is expected to fail.

**What a user would see.** A group has no leader until an operator runs `vouch`, which `doctor` asks for.

**What it takes, and how often.** A power cut also destroys one disk, or the group was drained to three voters before its reboots. A new cluster also waits for every node. The waits are deliberate.
