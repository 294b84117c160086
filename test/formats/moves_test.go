package formats

import (
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// moveStep returns a step by which the recorded group gives the slot of {m} to group 1, or takes it back.
func (r recording) moveStep(name string) kv.Request {
	slots, slot := new(cluster.SlotSet), cluster.Slot([]byte("m"))
	slots.Add(slot, slot)
	out := kv.Handover{Groups: 1, Move: kv.Move{To: 1, Slots: slots, Rate: 1e6}}
	back := kv.Handover{From: 1, Groups: 2, Move: kv.Move{Slots: slots}}
	begin, beginBack := out.Begin(), back.Begin()
	out.Epoch, back.Epoch = 1, 1

	other, err := kv.Open(kv.NewStoreAt(level.Fourth), idRetention)
	must(r.T, err)
	must(r.T, other.Advance(birth, 0))
	var last kv.Result
	for _, request := range []kv.Request{r.prepare("SET {m}back 1 EX 1000"), beginBack, back.Release(kv.MoveProgress{}, kv.MaxMigrationBatch)} {
		request.ID = kv.InternalID(birth, 3, 1)
		last, err = other.Apply(&request)
		must(r.T, err)
	}
	batch, err := kv.ReadMigrationBatch(last.Reply)
	must(r.T, err)
	return map[string]kv.Request{
		"BEGIN": begin, "PACK": out.Pack(kv.MoveProgress{}, 1000), "NEXT": out.PackNext(nil, kv.MaxMigrationBatch), "RELEASE": out.Release(kv.MoveProgress{}, kv.MaxMigrationBatch), "FORGET": out.Forget(1),
		"OPEN": back.Open(), "DELIVER": back.Deliver(batch),
	}[name]
}
