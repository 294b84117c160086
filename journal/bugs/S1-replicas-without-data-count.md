# S1. Acknowledged writes are lost with one disk, because replicas without data count for a commit

**State:** fixed, once the group's leader runs this program.

**How it showed.** Two disks filled, and gave up their data to make room for snapshots. Two other nodes were then stopped. Writes still got `OK`,
though only the leader kept them. When its disk was lost they existed nowhere, and the group never answered again. The same happened after
`holdfast keep` had kept one copy of five.

**Cause.** A replica without data acknowledged entries like any other, and dropped them from its log once they were committed.

**Fix.** Such a replica counts for no commit at all (`0f899bb`, in `replica/nodata.go`). It still takes entries and votes. Its acknowledgements say that it
has no data, in a field that earlier programs ignore; for an earlier program's follower the leader goes by its updates. A leader that knows it cannot
commit refuses writes (`350bed2`), and `status` and `doctor` say why (`9d856ec`). A leader that lags behind what such a member knows to be committed steps down,
takes the member's word, and may be elected again. Otherwise none of its snapshots would ever be new enough.

Two other cures were rejected. Refusing the entries stopped the group for good in at least 6 cases of `TestDamagedData`. Keeping them on disk was
thought through and not built: kept entries are of use only on top of another replica's data that reaches up to them, and after `keep` there is none. The
write would still go with one disk.

**Cost.** A group that needs such a replica takes no writes until its snapshot is in. If its leader changes meanwhile it serves no reads either. So with two voters down, one
flipped bit now stops a group for the time of a snapshot, and so does keeping fewer than a majority of the copies. No format or level changes. A leader of `f3c4fdb`
still counts these replicas, whatever its followers run; that was seen on real processes, as was a new leader waiting for old followers.

**Test.** `go test ./internal/core -run TestScripts/disk_no_data` and `go test ./internal/replica -run TestScripts/durable_no_data`. All four cases of `disk_no_data_window`,
and `disk_no_data_overtaken`, were seen to fail on the first two attempts. Each part of the rule has a mutant. The simulator's durability check, which runs in every
schedule, no longer counts a replica that knows it has no data. The first reproduction was run again on real processes, with full disks and with `keep`, and lost nothing.

**Review, by models.** The first attempt, `c537cc2`, let such a replica count up to a leader's first entry. A review (X4) showed that a new leader's first entry then committed the
waiting writes, and that the start of an install did too. The second attempt, `350bed2`, left the 400 ms before a leader sees its peers gone. A second reader, who then wrote
`0f899bb`, staged that window and four more faults: a leader without data counted itself; an acknowledgement could overtake the news that its sender had no data; first entries alone,
once dropped, left the remaining copies unable to catch up; and the first attempt could leave a leader with only snapshots that were too old.

A third reader tried to break `0f899bb` with 1,800 generated scripts on the simulator. Each took groups of two, three or five voters through damage or a `keep` of one copy, and then
through kills, power cuts, cut links and stalled disks; 1,200 of them, run after the two fixes below, also drew full disks. A few scripts by hand covered a power cut with two copies left, and reads that
their origin confirms. None lost a write or gave a wrong answer. Changes of members and older programs were only read, and nothing was run on real processes. Two stalls were found:

- **After `keep` the group could stop for good.** The kept copy restarted, and a rejected one was elected. It handed over only to a proven voter, and a proof takes a commit, which waited for
  snapshots that it may not send. A leader that is short of data now hands over without a proof (`581c2f2`, script `dispute_kept_restarts`).
- **A voter without data kept a leader in office that could commit nothing.** With the relay off, that leader was cut off from two voters which another could reach, so the group waited for a
  snapshot that it did not need. A follower now says that it reaches a majority with data, and the leader hands over to it (`12eb497`, script `disk_no_data_cut_off`). That costs one more flag
  in a member's update, which earlier programs ignore and never set.

Both stalls were seen before their fixes, and each fix has a mutant.

A fourth reader tried to break those two with 400 generated cases on the simulator. Each had five voters under checked clients, one or two of them without data, random cut links, and in half the cases a restart.
None lost a write or gave a wrong answer. In 17 the leader stayed although another could have committed, which is [S18](S18-short-leader-misses-its-heir.md). In five, where no voter could commit, one without data
was still being elected now and then. No other case had an election once the faults were six seconds old. Handovers in a dispute were only read.
