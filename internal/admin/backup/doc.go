// Package backup copies a live cluster's data into a directory, and founds the
// nodes of a new cluster from one.
//
// Each group's file is that group at one point of its log, and holds every
// write acknowledged before the backup began. Different groups are copied at
// different moments. The manifest is written last, after every file is synced,
// so a directory that has one is complete. A restore checks every checksum
// before it creates anything.
//
// It imports api, node and cluster.
package backup
