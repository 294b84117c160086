# M205. Large values exceed a move's `--rate` many times over

**State:** fixed.

**How it showed.** A model tester moved twenty values of 1 MB with `--rate 1`, and measured 10 to 17 MB a second.

**Cause.** The pace was charged for the size that it had asked for, though a parcel takes whole values.

**Fix.** It is charged the rest once the parcel is packed. A wait for the rate does not count towards the minute without progress, since 8 MiB takes 84 s at the lowest rate.

**Cost.** None. Each value still goes in one burst.

**Test.** `go test ./internal/mover -run LargeValues`, which took 62 ms for two seconds' worth without the fix. The tester's script measures 1.0 MB a second.
