// Package importer copies the data of a Redis or Valkey, or of its RDB files, into a running cluster.
// It is an ordinary client of both sides, and only reads the source.
//
// It copies states and never replays commands. Its one step is to read a key on both sides, and make the
// target's like the source's. Copying, following, resuming and verifying differ only in the keys that they
// give to that step, which is safe to repeat. A ledger on disk says what the import has written, and it
// changes nothing else. See journal/import.md and journal/import-reviewed.md.
//
// An Overwriting uses the same step to put some keys of a backup back.
package importer
