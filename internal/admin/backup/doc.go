// Package backup copies a live cluster's data into a directory, and founds the
// nodes of a new cluster from one, or gives a running cluster the slots of its lost groups.
//
// Each group's file is that group at one point of its log, and holds every
// write acknowledged before the backup began. From the sixth level those points
// are one cut of the whole cluster: see cut.go. The manifest is written last, after every file is synced,
// so a directory that has one is complete. A restore checks every checksum
// before it creates anything.
//
// Slots may move meanwhile. The manifest takes each slot from one file, whose
// group served it when it was copied. A restore spreads the slots evenly over
// any number of groups. See journal/regrouping-backups.md.
//
// Until it is finished, IN-PROGRESS holds a plan and a receipt for each saved group, from
// which a later run can resume. Such a backup began when its first run did.
//
// Follow keeps a history instead, from which Rewind makes a backup of any moment: see package history.
// Any directory may be an s3:// URL.
//
// It imports api, groups, history, files, node, core, storage, entry, kv, level and cluster.
package backup
