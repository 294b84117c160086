# O19. A change of `relay` in the cluster file is ignored until a restart

**State:** fixed.

**How it showed.** It was found by reading, and then staged in the simulator. The runbook says that the setting may change, and the node logs that it has read the file.

**Cause.** The links took the setting only when they were made.

**Fix.** They are given it again with each new file, and their relayed paths are made or dropped at once.

**Cost.** None.

**Test.** `TestAChangeOfTheRelaySettingTakesEffectAtOnce` in `core`.

**Review.** Nobody else has tried to break it yet.
