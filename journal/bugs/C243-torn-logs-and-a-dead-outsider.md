# C243. After torn writes, a dead node outside a group stops it, and no command helps

**State:** fixed.

**Found by** a model tester, on real processes. It came with the fix of [K9b](K9b-census-leaves-a-node-out.md), and was never released.

**How it showed.** A power cut tore the last writes of three voters, and a machine that voted only in the catalog never returned. The census waited for it, and it could be neither retired nor forgotten.

**Cause.** The way past a census is to vouch. But `vouch` refuses a torn log, and `--accept-loss` overruled that only in a group that was short of voters.

**Fix.** `--torn` overrules it in a group of any size, and the refusal says so. At first `--accept-loss` did, which [lost writes](C307-accept-loss-vouches-for-an-old-disk.md). The census still waits.

**Cost.** It takes an operator's word. If the last write was damaged and not torn, it can be lost.

**Test.** `TestATornWriteIsAcceptedOnlyInTheChosenGroups`.
