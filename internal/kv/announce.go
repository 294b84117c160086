package kv

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// A script or a transaction cannot publish by itself, since every replica runs it, and the channel may be another
// group's. Its messages ride back with its reply, in a push of two elements: a list of topics and texts, and then
// the reply itself. The client's session posts them. Only one session ever gets that reply, and only after the
// commit. That is not so under a client's ID, so nothing may be published there. From the fifth level on
// the list ends with the name of a notice, which has the subscribers closed if the messages are lost: see outbox.go.

const (
	maxAnnounced = 2 * MaxValue

	errAnnouncedSize replyError = "ERR a channel's name may be up to 1 KiB, a message up to 1 MiB, and all those of a script or transaction up to 2 MiB"
	errAnnouncedOnce replyError = "ERR ONCE cannot cover PUBLISH, since a retry would send the message again; add to a stream instead"
)

var announcers = map[string]*Spec{"publish": announcer("publish", PlainChannel), "spublish": announcer("spublish", ShardChannel)}

func announcer(name string, kind Topic) *Spec {
	spec := writes(name, 3, func(x *execution, args [][]byte) error {
		size := 2*itemOverhead + len(args[1]) + len(args[2])
		switch {
		case x.hasClientID:
			return errAnnouncedOnce
		case len(args[1]) > MaxChannel || len(x.announced)+size > maxAnnounced:
			return errAnnouncedSize
		case !x.Meter.Charge(size * work.PriceByteWritten):
			return errTooMuchWork
		}
		x.announced = appendItem(appendItem(x.announced, string(kind)+string(args[1])), args[2])
		return x.integer(0) // a machine knows of no subscribers
	})
	spec.Keys = noKeys
	return &spec
}

func noKeys([][]byte) ([][]byte, int, error) { return nil, 1, nil }

// attachAnnounced wraps the reply of a request that has published.
func (x *execution) attachAnnounced() error {
	if x.machine.level >= level.Fifth {
		x.announced = appendItem(x.announced, x.leaveNotice().encode())
	}
	x.reply = slices.Insert(x.reply, 0, resp.AppendBulk([]byte(">2\r\n"), x.announced)...)
	if len(x.reply) > MaxReply {
		return errReplySize
	}
	return nil
}

// DetachPosts takes a machine's reply. It returns the client's, the posts that are now to be sent, and their notice.
func DetachPosts(reply []byte) (_ []byte, posts []Request, notice Notice) {
	if len(reply) == 0 || resp.Kind(reply[0]) != resp.Push {
		return reply, nil, notice
	}
	parts := slices.Collect(resp.Elements(reply))
	list, _ := bulkContents(parts[0])
	items, _ := splitItems(nil, list)
	for ; len(items) >= 2; items = items[2:] {
		posts = append(posts, Post(Topic(items[0]), items[1]))
	}
	if len(items) == 1 {
		notice = decodeNotice(items[0])
	}
	return slices.Clone(parts[1]), posts, notice
}

// QueuePost is Queue for PUBLISH or SPUBLISH. The channel need not be in the transaction's slot.
func (t *Transaction) QueuePost(args [][]byte) []byte {
	var buffer [longestWord]byte
	req, err := announcers[string(lowerCase(&buffer, args[0]))].request(args)
	if req.anySlot, t.announces = true, true; err == nil {
		err = t.add(&req)
	}
	return t.queued(err)
}
