# S60. A catalog with nothing in memory answered no census

**State:** fixed.

**How it showed.** In the simulator with cold keys, one of the catalog's voters stayed dead after a power cut. A group whose five voters all ran had no leader 11 s later. No release has it.

**Cause.** A voter answers a census by a read of its own replica, whether or not it leads. Once its disk had been slow, that read was parked, and a parked read is dropped unless its replica leads.
A store stops counting as slow only through later work, which a catalog without a leader never gets. The two features were written side by side, and no test had both.

**Fix.** That read waits for the disk on the catalog's own goroutine.

**Test.** `go test ./internal/sim -run TestACatalogWithNothingInMemoryAnswersACensus`. It was not staged on real nodes.

**Review.** Found by a model that wrote neither feature. The fix has had no review.
