# L13. Writes fail on narrow, long and lossy lines that have room

**State:** never released.

The record of this bug was on a branch that was lost before it was merged ([what is known of that branch](../lost-branch.md)).

**What is known.** On lines of 220 ms each way with 10% loss, 3 to 37% of writes failed, against at most 0.5% at 3f89889. Three rules of that branch's fixes of L7 and L10 caused it together; one was named `lateOnFullLines`. Whoever fixes L7 or L10 again must sweep such lines.
