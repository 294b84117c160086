package kv

import (
	"slices"

	"github.com/tarrow/holdfast/internal/resp"
)

// batchName starts a batch's body. Each request follows, encoded whole.
const batchName = "batch"

// batchReplyBytes keeps a batch from holding up the group's other clients.
const batchReplyBytes = 256 << 10

// Batch wraps commands and transactions for one slot in a single request, so
// that they cost one round of consensus. The caller keeps it within MaxRequest.
//
// They run in order, each as if it were alone: one that fails does not undo the
// others, and each ONCE ID is checked and recorded by itself. A batch that
// writes takes an InternalID like any plain write, so a second copy in the log
// runs nothing, not even a command whose ID was refused the first time.
//
// The reply is an array of their replies. It ends early, after at least one, if
// they come to much work or many bytes. The rest were not run and never will be.
func Batch(requests []Request) Request {
	batch := Request{Slot: requests[0].Slot, Body: appendItem(nil, batchName)}
	var encoded []byte
	for _, req := range requests {
		batch.Write, batch.Keys = batch.Write || req.Write, append(batch.Keys, req.Keys...)
		req.Keys = nil
		encoded = req.Append(encoded[:0])
		batch.Body = appendItem(batch.Body, encoded)
	}
	slices.Sort(batch.Keys)
	batch.Keys = slices.Compact(batch.Keys)
	return batch
}

// batch uses a draft to measure its work, and to store a busy key only once.
func (x *execution) batch(requests [][]byte) {
	changes, count := &draft{Store: x.store}, 0
	for ; count < len(requests) && len(x.reply) < batchReplyBytes && changes.work+x.work < maxWork; count++ {
		part := x.machine.begin(x.now)
		part.store, part.latest = changes, x.latest
		part.runPart(requests[count], x.writable)
		x.reply, x.work, x.needsLog = append(x.reply, part.reply...), x.work+part.work, x.needsLog || part.needsLog
		if x.storeErr == nil {
			x.storeErr = part.storeErr
		}
		part.end()
	}
	changes.commit()
	x.reply = slices.Insert(x.reply, 0, resp.AppendArray(nil, count)...)
}

// runPart runs one of a batch's requests, and leaves its reply.
func (x *execution) runPart(encoded []byte, writable bool) {
	req, err := DecodeRequest(encoded)
	x.decode(req.Body)
	x.writable = writable && req.Write
	switch {
	case err != nil || !x.mayBePart():
		x.reply = resp.AppendError(x.reply, errMalformed.Error())
	case req.Once && x.writable:
		x.runOnce(&x.machine.clientIDs, &req)
	default:
		x.run()
	}
}

// mayBePart rules out another batch, and the commands that a draft cannot serve.
func (x *execution) mayBePart() bool {
	if len(x.args) == 0 {
		return false
	}
	spec := specsByName[string(x.args[0])]
	return x.isTransaction() || spec != nil && !spec.WholeGroup()
}
