# O1412. With the Debian package, the manual's upgrade loop restarts one node for ever

**State:** fixed.

**Found by** a tester, which was a model, on real nodes, with stand-ins for `ssh` and `systemctl`.

**How it showed.** One node was restarted six times on the old release before the loop was stopped. It had printed nothing.

**Cause.** The loop installed into `/usr/local/bin`, and the package's unit starts `/usr/bin/holdfast`. Nothing checked that a restart had helped.

**Fix.** The loop installs the new package on a machine that has the old one. It prints each wave, with why the other nodes wait, and stops if a node is named twice.

**Rejected.** Writing over `/usr/bin/holdfast` would leave the package's record wrong, and its next repair would bring the old release back. Installing on all machines first would let any crash start the new release before the first wave has been watched.

**Cost.** One more `ssh` for each node.

**Test.** `TestTheManualsUpgradeLoopRestartsANodeOnce` in `test/operations` runs the manual's text against stand-ins. It has not run with real `dpkg` or systemd.
