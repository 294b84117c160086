package formats

import (
	"github.com/tarrow/holdfast/internal/kv"
)

// outboxStep returns a request about the messages of scripts, as a session or a leader makes it.
func (r recording) outboxStep(step string) kv.Request {
	script, awaited := r.prepare("EVAL return(redis.call('publish','news',3)) 1 {c}jobs"), kv.MessageID{Source: 7, Number: 9}
	switch step {
	case "PUT-OFF":
		return kv.Batch([]kv.Request{kv.Tentative(script), script})
	case "AWAIT":
		return kv.AwaitPosted(awaited)
	case "TRIM":
		return kv.TrimOutbox([]kv.InboxMarks{{Accepted: 1 << 52, Posted: 1 << 52}})
	}
	following := script
	if following.After = kv.AppendMessageID(nil, awaited); step == "FOLLOW" {
		return following
	}
	source, err := kv.Open(kv.NewStoreAt(r.level), idRetention)
	must(r.T, err)
	for ticket, request := range []kv.Request{script, following} {
		request.ID = kv.InternalID(0, 1, uint64(ticket))
		_, err = source.Apply(&request)
		must(r.T, err)
	}
	read, err := source.Read(0, 0, new(kv.ReadBacklog(0, 0)))
	must(r.T, err)
	excerpt, _ := kv.ReadExcerpt(read.Reply)
	return excerpt.Delivery(3)
}
