# C300. Nodes that were given up and then forgotten serve their group for ever

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** A group's machines were off. The operator ran `restore-groups --gone`, and then `forget`, as its last line advises. When the machines came back they served old data and acknowledged writes, with no cut, and `doctor` said nothing.

**Cause.** A node answers a new process only on its listed host, and a forgotten node has none. So nobody could tell it the news.

**Fix.** A forgotten node is answered wherever it calls from, by the same challenge as any node that has moved. It has no place that a stray could take.

**Test.** `TestANodeThatWasGivenUpAndForgottenStopsAndLeavesACopy` in `test/operations`. The tester's script passes.
