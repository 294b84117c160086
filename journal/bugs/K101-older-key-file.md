# K101. A node that starts with an older key file takes a removed cluster key back

**State:** fixed.

**How it showed.** A node ran with a key file that had retired a key, and was restarted with the file from before `holdfast key remove`. It
served, and accepted the removed key again. A running node refuses that file.

**Cause.** Only the key file records which keys are retired. A node that starts has no earlier file to compare it with.

**Fix.** `e3ee1ca` keeps the digests of removed keys in the data directory, in `RETIRED-KEYS`. A node refuses a key file that accepts one, at a start and
while it runs. Older programs ignore that file, so it waits for no level.

A machine whose disk and key file are restored together has no such record. So with `9180627`, a handshake of level 3 names the key that its sender
retired last, and the other end drops that key for as long as it runs with the later one. Only a later key can retire an earlier one, so a leaked key cannot remove the new one.
Such a machine accepts the old key until it meets a peer. With a file from before `holdfast key add` it can meet none, and is a node that was never given the change.

**Cost.** A node with an older key file does not start until it is given the newest. A handshake grows by 16 bytes once a key has been retired. What a peer has said is not
shown in `/status`, which goes by the file, so `holdfast key check` still finds the machine.

**Test.** `go test ./internal/server -run ARestartWithAnOlderKeyFile` is the first reproduction, and failed before the fix. `go test ./internal/link -run
'LearnsFromAPeer|ALeakedKey'` shows the second part, and each has a mutant.

**Review, by models.** A reader who did not write it found a fault in `9180627`. Whoever had a new key that leaked before it was used could retire the current one. If the operator then gave that change up, the node
ignored the file, went on accepting the leaked key and refused its peers. With `ea886a4`, what was said under a key is forgotten when that key leaves the file (`TestAKeyThatWasGivenUpRetiresNothing`, seen to fail before).
With `e0e1b6e`, the refusal to start also says how to undo a removal that was a mistake.

On three real processes, one of them `f3c4fdb`, every node served after a change that was given up, a whole change, a roll back and forward, a start with no `RETIRED-KEYS` and the file of `key add`, and a wipe. A start with an older file was refused.

Another reader tried `ea886a4` with 150 random histories, in which three nodes were given any mixture of three keys and of retirements. No node was left without a key, and the one that they watched heard both peers again once all had the same file.
