# M506. A catalog that has shrunk to `replicas` voters needs an operator after a death

**State:** open.

**Found by** a model tester, on real processes, who tried to break the fix of [M503](M503-a-short-catalog-blocks-a-replacement.md). `9e828116` has it.

**How it showed.** Two drains shrank five nodes with `replicas = 3` to three, and one then died. Neither a spare nor `replace` finished, and every group was left with four voters, one of them dead.
With five replicas the groups healed, and the dead voter stayed in the catalog until `replace` was run.

**Cause.** A census relies on three of that catalog's voters holding each list, and only two are left. So it can neither grow nor let any group remove a voter. M503's fix removes no voter from a catalog that has no more than `replicas`.

**What was tried.** Nothing was built. Healing could force the dead voter out, as the operator does. But it would then take a catalog below `replicas` voters unasked, and shed a voter that a census may count on, which today takes the operator's word that it is gone for good.

**Way out.** `doctor` names it: run `holdfast drain --force` on the dead node. Healing then promotes its spare.

**Test.** `TestHealingReplacesAVoterOfACatalogThatHasShrunkToThree` in `internal/core` is expected to fail, and demands that healing ends after the forced removal.

**What a user would see.** A spare does not finish replacing a dead node until an operator runs `drain --force`, as `doctor` advises, or with five replicas `replace`.

**What it takes, and how often.** Drains have shrunk the catalog from `replicas` + 2 voters to `replicas`, and one of those dies.
