# X38. After reboots, a connected majority with sound disks has no leader

**State:** open.

**How it showed.** The guarantees state the wait, and the independent promise check records it as a breach in `power-sealed`. It is against promise 5.

**Cause.** A machine that has rebooted looks like one that was restored from an old image. If such a voter counted, a majority could lack an acknowledged write. Promise 6 wins.

**What was tried.** A seal on a lasting volume once ended the wait, and lost a write ([P1](P1-lasting-seal-vouches.md)). [Restart trust](../restart-trust.md) has the other designs.

**Left to try.** Only something that outlasts a reboot and is never restored could end it, such as a counter in the hardware.

**Test.** `TestAMajorityWithSoundDisksServesAfterOneOfThemReboots` in `internal/core` is expected to fail.

**What a user would see.** A group serves nothing until all five voters are up, or an operator vouches.

**What it takes, and how often.** Reboots leave fewer than three trusted voters: three at once, two while a machine is down, or one while a zone of two is down. A container that restarts without its seal counts as a reboot, and so does a frozen machine. The wait is deliberate.
