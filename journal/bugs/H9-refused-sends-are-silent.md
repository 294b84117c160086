# H9. Errors from sending are hidden or misread

**State:** fixed.

**How it showed.** A node whose own name was 127.0.1.1 was cut off with no warning, and so was an IPv6 node among IPv4 peers. One brief blackhole route turned segmentation off for good.

**Cause.** The socket dropped refused packets without a record, and blamed the device for every `EINVAL`.

**Fix.** The log and `doctor` name each peer that is out of reach because the system refuses its packets, or because the node listens on loopback. A refused run is sent again packet by packet. Only if that works is segmentation turned off, for that address and for 10 s.

**Cost.** Each run for an address that takes nothing costs one more system call.

**Test.** `socket_linux_test.go` in `link`, `TestDoctorNamesAPeerThatTheSystemWillNotSendTo` in `server`, and `TestANodeOnLoopbackSaysWhyItReachesNobody` in `node`.

**Review.** Nobody else has tried to break it yet.
