why: The disks of slow-disks carry five times its load for 4 s, with no pause. So they are not simply too slow.
like: slow-disks
pace:
  surges: [{at: 4s, for: 4s, rate: 1600}]
faults: []
