# M895. A cluster file cannot give a node back an address that it left by a seed

**State:** fixed. It is [C213](C213-file-cannot-give-back-an-address.md), which 0.4.0 had already fixed.

**Found by** a model tester's script, on real processes.

**How it showed.** Three of five nodes once moved with `--seed --peer`, and went back to their first addresses together. They passed over the file, tried to bind the addresses that had gone, and exited.

**Cause.** The script prints only the last line of a node's log, and we took it that the node says nothing more. An earlier line says to begin the file with `addresses_as_of = 3`, as the manual does.
With that line added to the script's file, all five nodes started and served the key that had been saved.

**Test.** `TestAFileGivesANodeBackAnAddressThatItLeft`.
