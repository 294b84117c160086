// Package history is the record that a continuous backup keeps, and the way from that to a backup of any moment.
//
//	copies/group-00003-after-000000041.snapshot   a group's data, as in a backup
//	log/000000/000000042.segment                  about a second of every group's committed entries
//
// No file is ever changed. Each segment's header says all that a restarted follower needs.
//
// The follower asks all the leaders once a second for their entries and a mark: see core.LogMark. Once each slot's
// owner has given one, the segment is a point. Every mark of a point was asked for after all those of the point
// before had arrived. So, whatever the clocks say, whatever was committed before an entry of one point was sent is
// in the next point. Writes never wait for any of this.
//
// judge.go says which times can be had, and passages.go which of two counts where clocks were wrong. A rewind, verify and the
// follower all go by them. cut.go and slots.go then say where each log ends. See journal/history.md.
//
// It imports files, storage, core, apply, dispute, replica, guard, entry, kv, level, wire and cluster.
package history
