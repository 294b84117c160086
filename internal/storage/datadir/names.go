package datadir

// The names in a data directory.
const (
	lockFile     = "LOCK"
	IdentityFile = "IDENTITY"
	LogDir       = "log"
	DataDir      = "data"
	StagingDir   = "staging"
	ArchiveDir   = "archive"
	// UnfinishedFile exists from the start of Init or Restore to its end.
	UnfinishedFile = "UNFINISHED"
	// DamagedFile exists, and holds the reason, from when nothing in the directory
	// can be trusted until the log and the data have been set aside.
	DamagedFile = "DAMAGED"
	// DoubtFile holds a doubtRecord.
	DoubtFile = "DOUBT"
	// acceptedFile exists once an operator has accepted a loss. It is empty until the node next starts.
	acceptedFile = "ACCEPTED"
	// WitnessFile holds how far the node has seen its peers' logs get.
	WitnessFile = "WITNESS"
	// ExtentFile holds how many nodes this one has ever known of.
	ExtentFile = "EXTENT"
	// BarFile may be left by an earlier release. It told that release that the directory was of the first level, and
	// had the format of the second only during a dispute. This program takes the format at its word.
	BarFile = "BARRED"
)

// The prefixes of names in a data directory.
const (
	// A condemned group has such a file, followed by its number, until its data
	// has been set aside. A crash therefore cannot undo the finding.
	CondemnedPrefix = "CONDEMNED-"
	// The directories in which the damaged data of one group, or of all, is kept
	// for as long as it may be the last copy.
	DamagedGroupPrefix = "damaged-group-"
	DamagedDataPrefix  = "damaged-data-"
	// A group's dispute.Record is in such a file, followed by the group's number.
	RecordPrefix = "COPIES-"
	// Its dispute.Ballot is in such a file. The program of the third level ignores it, so it need not wait for finalize.
	BallotPrefix = "BALLOT-"
	// A copy that an operator did not keep, or whose whole group was given up, is in such a directory. Only an operator deletes it.
	GivenUpPrefix = "given-up-group-"
	// So it is with the damaged data of all groups, once one of them has been given up.
	GivenUpDataPrefix = "given-up-data-"
	// A copy that KeepDisputed made, or an earlier release as a dispute began, is in such a directory. Only an operator deletes it.
	DisputedPrefix = "disputed-group-"
	// A value that an earlier process found changed in its memory has such a file, until its group's data has been replaced.
	MismatchPrefix = "MISMATCH-"
	// Tables that Pebble's manifest lacks wait in such a directory, until a start has shown that no group needs them.
	UnlistedPrefix = "unlisted-"
)
