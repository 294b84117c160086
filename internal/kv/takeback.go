package kv

import "github.com/tarrow/holdfast/internal/cluster"

// TakeBack makes a copy that is being salvaged the owner of some slots that its open move has released. It still has
// their keys, as they were at the release. No running group may do this, since the target may have adopted them.
func (o *Ownership) TakeBack(store Store, slots *cluster.SlotSet) {
	next := o.withOwner(slots, o.Group, o.Epoch, 0)
	store.Set(ownershipKey, next.append(nil))
}
