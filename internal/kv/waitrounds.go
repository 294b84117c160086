package kv

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/resp"
)

// A wait under a client's ID that ends with a null leaves the ID unused, so that the client may wait under it again. But a
// try that the client sent through another node, and gave up on, must then take nothing. So from the fifth level on the group
// counts the nulls of each ID, and a try runs only if it names that count, which is its round. Any other is told the
// round, and its node tries again if the client is still there. No clock is needed to tell a late try from a new one.

// Clients cannot send this command. Its argument is the ID, and then the digest of the blocking command.
var endWaitSpec = writes("endwait", 2, endWait)

// EndWait returns the write that must precede a null for a blocking command with a client's ID. Its reply is that of LookAtID.
func EndWait(pop *Request) Request {
	argument := binary.BigEndian.AppendUint64(slices.Clone(pop.ID[:]), xxhash.Sum64(pop.Body))
	body := appendItem(appendItem(nil, endWaitSpec.Name), argument)
	return Request{Slot: pop.Slot, Write: true, Scope: NamedKeys, Keys: []uint32{keyspace.Hash(argument)}, Body: body}
}

// RoundIn takes the reply to a try, and returns the round if the try did not run for lack of it.
func RoundIn(reply []byte) (round uint64, found bool) {
	if len(reply) == 0 || resp.Kind(reply[0]) != resp.Integer { // no blocking command has such a reply of its own
		return 0, false
	}
	return uint64(Takers(reply)), true
}

// roundsID is the ID under which the round of a client's is stored. It has the same date, and is no UUIDv7.
func roundsID(id ID) ID {
	id[6] |= 0x80
	return id
}

// isOfRounds is true of the only IDs whose stored values change.
func (id ID) isOfRounds() bool { return id == roundsID(id) }

// loadRound returns the round of a client's ID, and the digest of the command that ended the last one.
func (x *execution) loadRound(id ID) (round, command uint64) {
	x.Meter.Charge(work.PriceGet)
	stored, found, err := x.Draft.Get(x.machine.clientIDs.key(x, &Request{ID: roundsID(id), Slot: x.slot}))
	switch {
	case err != nil:
		x.Fail(err)
	case found && len(stored) != digestSize+8:
		x.Fail(keyspace.ErrCorrupt)
	case found:
		return binary.BigEndian.Uint64(stored[digestSize:]), binary.BigEndian.Uint64(stored)
	}
	return 0, 0
}

// isOutOfRound reports whether a try must not run, and if so leaves the reply in x.
func (x *execution) isOutOfRound(try *Request) bool {
	round, command := x.loadRound(try.ID)
	if round == try.Round || command != digest(x, try) {
		return false
	}
	x.integer(int64(round))
	return true
}

func endWait(x *execution, args [][]byte) error {
	if len(args[1]) != len(ID{})+digestSize {
		return errMalformed
	}
	ids, id, command := &x.machine.clientIDs, ID(args[1]), args[1][len(ID{}):]
	if id.date() >= ids.oldest(x.Now) {
		round, _ := x.loadRound(id)
		x.Meter.Charge(work.PriceChange)
		x.Draft.Set(ids.key(x, &Request{ID: roundsID(id), Slot: x.slot}), binary.BigEndian.AppendUint64(slices.Clone(command), round+1))
		ids.note(roundsID(id), x.Now)
	}
	return lookAtID(x, id[:])
}
