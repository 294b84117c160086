# T42. Tests on the fake clock crash the race detector

**State:** fixed.

**How it showed.** The gate failed once in `race_sample`. The tests of `internal/gateway` died in `TestOnlyAClientThatGivesUpInACrowdStartsTheAcceptQueue`, with "ThreadSanitizer: CHECK failed ... slot_locked". That is no report of a race.
The test then passed 52 times alone.

**Cause.** Go runs all of a bubble's timers in one context of the detector. A timer that is due runs on the goroutine that sets or polls it, while another thread may be running others.
[An earlier cure](../gate.md) looked for timers of no length, and removed them one by one. That cannot be complete: a ticker is also run by its reader whenever the reader was busy at the tick.
The failed test fires a crowd of timers at one instant, beside the gateway's own. Which two met is not known.

**Fix.** Every such test goes through `bubble.Test`, which gives it one processor under the detector. A timer runs without preemption, so no two can then overlap. `test/layout` refuses a bare `synctest.Test`.
Patching the runtime in the gate would have left a plain `go test -race` as it was.

**Cost.** Under the detector, the gateway has one helper in those tests. Its tests on real sockets keep more, and so do all tests without the detector.

**Test.** `TestManyGoroutinesMayFindTheirTimersDue`, under the detector. Without the fix it died in 12 runs of 12, seven of them with the gate's very message. With it, none did.
