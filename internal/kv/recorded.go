package kv

import (
	"iter"
	"slices"

	"github.com/tarrow/holdfast/internal/resp"
)

// HasClientID reports whether the request has one, or any part of its batch.
func (r *Request) HasClientID() bool {
	for part := range r.parts() {
		if part.Once {
			return true
		}
	}
	return false
}

// parts yields those of a batch, or else the request itself.
func (r *Request) parts() iter.Seq[Request] {
	return func(yield func(Request) bool) {
		name, rest := cutItem(r.Body)
		if string(name) != batchName {
			yield(*r)
			return
		}
		for more := true; more && len(rest) > 0; {
			var encoded []byte
			encoded, rest = cutItem(rest)
			part, _ := DecodeRequest(encoded) // a malformed part has no body
			more = yield(part)
		}
	}
}

// RefuseForSpace answers a write for which the disks have no room, and changes nothing. A repeat gets its first reply
// in place of the refusal, if its ID is still honoured at the latest that the time may be. A batch's reply ends before the
// first part that needs less room than the batch, and is the refusal alone unless a part before that is a repeat.
func (m *Machine) RefuseForSpace(meter *Meter, latest int64, write *Request, refusal []byte) (Result, error) {
	var replies [][]byte
	repeats, size, growth := 0, 0, write.Growth()
	for part := range write.parts() {
		if !part.Write || part.Growth() < growth || size >= batchReplyBytes {
			break
		}
		reply, err := m.recordedReply(meter, latest, &part)
		if err != nil {
			return Result{}, err
		} else if reply == nil {
			reply = refusal
		} else {
			repeats, size = repeats+1, size+len(reply)
		}
		replies = append(replies, reply)
	}
	switch {
	case repeats == 0:
		return Result{Reply: refusal, Refused: true}, nil
	case write.Once:
		return Result{Reply: replies[0]}, nil
	}
	// Another copy of the batch may yet run the other parts.
	return Result{Reply: append(resp.AppendArray(nil, len(replies)), slices.Concat(replies...)...), Refused: true}, nil
}

// recordedReply is nil unless a client's ID has been used.
func (m *Machine) recordedReply(meter *Meter, latest int64, write *Request) ([]byte, error) {
	x, ids := m.begin(max(latest, m.state.clock), meter), &m.clientIDs
	defer x.end()
	x.decode(write)
	if date := write.ID.date(); !write.Once || date < ids.oldest(x.Now) || ids.span.isShut(date) || !ids.recall(x, write) {
		return nil, nil
	}
	return slices.Clone(x.reply), x.storeError()
}
