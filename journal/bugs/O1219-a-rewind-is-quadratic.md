# O1219. `rewind` slows down with the square of the log if scripts list a hash

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** A node served 150,000 writes to a hash of 300 fields in 22 s, and a script listed it after every ninth. Their rewind took 230 s.

**Cause.** Pebble's write buffer keeps every version of a key and every deletion, and each scan passed them all until 64 MiB had been written.

**Fix.** A scratch store counts the dead keys that scans pass. Once those have cost as much time as dropping them last did, it flushes, and compacts the range. That rewind now takes 4 s.

**Rejected.** An overlay with one version of each key, as the nodes have, is much more code, and deletions would still pile up beneath it.

**Cost.** At worst, dropping takes as long as the scans had wasted.

**Test.** `TestScansOfAScratchDoNotPassEveryDeadKeyForEver` in `internal/storage`.
