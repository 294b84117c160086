# P2. A second `init` loses a confirmed write

**State:** fixed.

**How it showed.** Two founders started late, a third was rebuilt by the same commands, and the other two were out of reach. A confirmed key
read as absent.

**Cause.** This is one form of [C1](C1-init-on-a-rebuilt-machine.md): a new directory was trusted.

**Fix.** A new directory starts suspect (`93c20e8`).

**Cost.** See C1.

**Test.** C1's test. The schedule that showed the bug was run again, and holds.

**Review.** See C1.
