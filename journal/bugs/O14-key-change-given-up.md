# O14. A node cannot start if it was down while a change of key was given up

**State:** fixed.

**How it showed.** It stopped after `key use`. The others went back to the first key file, as the runbook describes, and with that file it said that its directory was of a cluster with another key.

**Cause.** The directory recorded the new key as soon as that was in use, and the first file knows nothing of that key.

**Fix.** The directory records the old key until `key remove`. Every file that can follow has that key or its digest. To record both, as was first suggested, would have needed a new format.

**Cost.** A directory that the program of level 3 left in that state still needs one start with the file of `key add` or `key use`.

**Test.** `TestANodeThatMissedTheEndOfAChangeOfKeyStarts` in `node`.

**Review.** Nobody else has tried to break it yet.
