package kv

import (
	"cmp"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/wire"
)

// Ownership is a group's record of its slots and of its open moves. It is never changed once
// made. A group that has never been in a move has none: it has its slots of birth, which its
// data does not know, and serves whatever it is sent. So every method takes nil.
type Ownership struct {
	Group cluster.GroupID
	// Claims lists, in order, the slots that the group serves, and those that it has given away.
	Claims []cluster.SlotRange
	// Epoch is that of the last move which the group began, and Move is that move while it is open.
	Epoch uint64
	Move  *Move
	// Failure says why that move was aborted, if it was.
	Failure string
	// Undropped lists earlier moves that were aborted, and whose targets have yet to drop their copies. They have only
	// a target, an epoch and a stage. No two open moves have one target. It is empty below the fifth level.
	Undropped []Move
	// Imports has the last move from each other group.
	Imports []Import
	// Retired says that the group has no slots, and will never take any.
	Retired bool
	// Mended is the epoch of the last mend. No move up to that one can open here.
	Mended uint64

	versions []int64 // for each claim, the group's version when it adopted those slots
	served   cluster.SlotSet
}

// Move is a move as its source knows it.
type Move struct {
	To    cluster.GroupID
	Epoch uint64
	Slots *cluster.SlotSet
	// Rate bounds the first pass, in bytes a second. Zero is no bound.
	Rate  int64
	Stage MoveStage

	idsBefore int64 // as in keyspace.Export
}

// MoveStage says how far a move has come. Only the source's log decides between the last two, and for good.
type MoveStage uint8

const (
	// Copying means that the source serves the slots, and lists their changes.
	Copying MoveStage = iota
	// Released means that the slots are the target's, which serves them once it has the last migration batch.
	Released
	// Aborted means that the source keeps the slots, and has yet to hear that the target has dropped its copy.
	Aborted
)

// Import is a move as its target knows it.
type Import struct {
	From  cluster.GroupID
	Epoch uint64
	// Slots is nil once the move has ended here, and Adopted says how.
	Slots   *cluster.SlotSet
	Adopted bool
}

var ownershipKey = []byte{keyspace.SpaceOwnership}

// Ownership returns the group's record, or nil.
func (m *Machine) Ownership() *Ownership { return m.ownership }

// OwnershipOf returns the record of the group whose data is in the store, or nil.
func OwnershipOf(store Store) (*Ownership, error) {
	saved, found, err := store.Get(ownershipKey)
	if err != nil || !found {
		return nil, err
	}
	return DecodeOwnership(saved)
}

// FoundWithoutSlots follows Found, for a group that is added to a cluster.
func FoundWithoutSlots(store Store, g cluster.GroupID) {
	store.Set(ownershipKey, (&Ownership{Group: g}).append(nil))
}

// FirstOwnership returns what a group has at its birth, in a cluster that was founded with so many groups.
func FirstOwnership(g cluster.GroupID, groups int) *Ownership {
	o := &Ownership{Group: g}
	for _, r := range (&cluster.Config{Groups: groups}).FirstSlots().Ranges() {
		if r.Group == g {
			o.addClaim(r, 0)
		}
	}
	return o
}

// Serves reports whether the group answers requests for a slot.
func (o *Ownership) Serves(slot int) bool { return o == nil || o.served.Has(slot) }

// Served returns the claims to the slots that the group serves.
func (o *Ownership) Served() []cluster.SlotRange {
	if o == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(o.Claims), func(c cluster.SlotRange) bool { return c.Group != o.Group })
}

// Awaits reports whether a slot is being copied to the group.
func (o *Ownership) Awaits(slot int) bool {
	return o != nil && slices.ContainsFunc(o.Imports, func(in Import) bool { return in.Slots != nil && in.Slots.Has(slot) })
}

// IsIdle reports whether the group has no open move, in or out.
func (o *Ownership) IsIdle() bool {
	return len(o.OpenMoves()) == 0 && len(o.OpenImports()) == 0
}

// OpenMoves returns the moves out of the group that it has yet to close, the oldest first.
func (o *Ownership) OpenMoves() []Move {
	switch {
	case o == nil:
		return nil
	case o.Move == nil:
		return o.Undropped
	}
	return append(slices.Clip(o.Undropped), *o.Move)
}

// StageOf returns the stage of the move with an epoch, if that is open.
func (o *Ownership) StageOf(epoch uint64) (_ MoveStage, isOpen bool) {
	if o != nil && o.Move != nil && o.Move.Epoch == epoch {
		return o.Move.Stage, true
	}
	return Aborted, o != nil && slices.ContainsFunc(o.Undropped, func(m Move) bool { return m.Epoch == epoch })
}

// MayBegin reports whether a group at some level can begin a move to another. From the fifth on, one
// that was aborted holds up only those to the same target, which would take a later one for a sign of lost entries.
func (o *Ownership) MayBegin(to cluster.GroupID, at level.Level) bool {
	return !slices.ContainsFunc(o.OpenMoves(), func(m Move) bool { return m.Stage != Aborted || m.To == to || at < level.Fifth })
}

// OpenImports returns those of which the group holds an unfinished copy.
func (o *Ownership) OpenImports() []Import {
	if o == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(o.Imports), func(in Import) bool { return in.Slots == nil })
}

// EpochOf returns the epoch of the last move of a slot that the group knows of, or zero.
func (o *Ownership) EpochOf(slot int) uint64 {
	if place, found := o.findClaim(slot); found {
		return o.Claims[place].Epoch
	}
	return 0
}

func (o *Ownership) findClaim(slot int) (place int, found bool) {
	if o == nil {
		return 0, false
	}
	place, _ = slices.BinarySearchFunc(o.Claims, slot, func(c cluster.SlotRange, slot int) int { return cmp.Compare(c.Last, slot) })
	return place, place < len(o.Claims) && o.Claims[place].First <= slot
}

// adoptedAt returns a version above all that a slot's earlier owners gave out, or zero if it had none.
func (o *Ownership) adoptedAt(slot int) int64 {
	if place, found := o.findClaim(slot); found {
		return o.versions[place]
	}
	return 0
}

// Redirect reports whether a request is not this group's to run. The result's reply then lists
// what the group knows of its slots' owners. That is so for a request about the whole group while
// released slots are still in its data, since it cannot tell how many of its keys are theirs.
func (m *Machine) Redirect(req *Request) (_ Result, wrong bool) {
	if m.ownership == nil {
		return Result{}, false
	}
	return m.ownership.redirect(req)
}

// GoesBySlot reports whether only the owner of the request's slot may run it.
func (r *Request) GoesBySlot() bool {
	return r.Scope != WholeGroup && !r.isForOutbox() || r.isScan()
}

func (o *Ownership) redirect(req *Request) (_ Result, wrong bool) {
	if !req.GoesBySlot() {
		if req.isForOutbox() {
			return Result{}, false
		}
		if o.Move == nil || o.Move.Stage != Released {
			return Result{}, false
		}
		return Result{WrongGroup: true, Reply: wire.AppendSlotRanges(nil, o.Claims)}, true
	}
	if o.Serves(int(req.Slot)) {
		return Result{}, false
	}
	if place, found := o.findClaim(int(req.Slot)); found {
		return Result{WrongGroup: true, Reply: wire.AppendSlotRanges(nil, o.Claims[place:place+1])}, true
	}
	return Result{WrongGroup: true}, true
}

// addClaim extends the last claim, or adds one after it.
func (o *Ownership) addClaim(c cluster.SlotRange, version int64) {
	if c.Group == o.Group {
		o.served.Add(c.First, c.Last)
	}
	if n := len(o.Claims) - 1; n >= 0 && o.versions[n] == version {
		if last := &o.Claims[n]; last.Last+1 == c.First && last.Group == c.Group && last.Epoch == c.Epoch {
			last.Last = c.Last
			return
		}
	}
	o.Claims, o.versions = append(o.Claims, c), append(o.versions, version)
}

// withOwner returns a copy of the record in which some slots have a new owner.
func (o *Ownership) withOwner(slots *cluster.SlotSet, owner cluster.GroupID, epoch uint64, version int64) Ownership {
	next := *o
	next.Claims, next.versions, next.served = nil, nil, cluster.SlotSet{}
	for slot := range cluster.Slots {
		if slots.Has(slot) {
			next.addClaim(cluster.SlotRange{First: slot, Last: slot, Group: owner, Epoch: epoch}, version)
		} else if place, found := o.findClaim(slot); found {
			old := o.Claims[place]
			old.First, old.Last = slot, slot
			next.addClaim(old, o.versions[place])
		}
	}
	return next
}

const ownershipFormat = 1

func (o *Ownership) append(b []byte) []byte {
	b = wire.Append(b, ownershipFormat, uint64(o.Group), o.Epoch, wire.Flags(o.Retired, o.Move != nil, o.Mended != 0, len(o.Undropped) > 0))
	if o.Mended != 0 {
		b = wire.Append(b, o.Mended)
	}
	if len(o.Undropped) > 0 {
		b = wire.Append(b, uint64(len(o.Undropped)))
	}
	for _, move := range o.Undropped {
		b = wire.Append(b, uint64(move.To), move.Epoch)
	}
	b = appendRanges(wire.AppendBytes(b, []byte(o.Failure)), o.Claims)
	for _, version := range o.versions {
		b = wire.Append(b, uint64(version))
	}
	if move := o.Move; move != nil {
		b = appendSlots(wire.Append(b, uint64(move.To), uint64(move.Rate), uint64(move.idsBefore), uint64(move.Stage)), move.Slots)
	}
	for _, in := range o.Imports {
		b = appendSlots(wire.Append(b, uint64(in.From), in.Epoch, wire.Flags(in.Adopted)), in.Slots)
	}
	return b
}

// DecodeOwnership reads a stored record.
func DecodeOwnership(b []byte) (*Ownership, error) {
	r := wire.NewReader(b)
	format, o := r.Uint(), &Ownership{Group: readGroup(r), Epoch: r.Uint()}
	var moving, mended, hasUndropped bool
	if r.Flags(&o.Retired, &moving, &mended, &hasUndropped); mended {
		o.Mended = r.Uint()
	}
	if hasUndropped {
		for range r.UpTo(uint64(cluster.CatalogID)) {
			o.Undropped = append(o.Undropped, Move{To: readGroup(r), Epoch: r.Uint(), Stage: Aborted})
		}
	}
	o.Failure = string(r.Bytes())
	for _, c := range readRanges(r) {
		o.addClaim(c, int64(r.Uint()))
	}
	if moving {
		o.Move = &Move{
			Epoch: o.Epoch, To: readGroup(r), Rate: int64(r.Uint()), idsBefore: int64(r.Uint()),
			Stage: MoveStage(r.UpTo(uint64(Aborted))), Slots: readSlots(r),
		}
	}
	for r.More() {
		o.Imports = append(o.Imports, Import{From: readGroup(r), Epoch: r.Uint(), Adopted: r.UpTo(1) == 1, Slots: readSlots(r)})
	}
	if r.Close() != nil || format != ownershipFormat || moving && o.Move.Slots == nil {
		return nil, keyspace.ErrCorrupt
	}
	return o, nil
}

func readGroup(r *wire.Reader) cluster.GroupID {
	return cluster.GroupID(r.UpTo(uint64(cluster.CatalogID - 1)))
}

func appendSlots(b []byte, slots *cluster.SlotSet) []byte {
	var runs []cluster.SlotRange
	if slots != nil {
		for first, last := range slots.Runs() {
			runs = append(runs, cluster.SlotRange{First: first, Last: last})
		}
	}
	return appendRanges(b, runs)
}

// readSlots returns nil for an empty set.
func readSlots(r *wire.Reader) *cluster.SlotSet {
	runs := readRanges(r)
	if len(runs) == 0 {
		return nil
	}
	slots := new(cluster.SlotSet)
	for _, run := range runs {
		slots.Add(run.First, run.Last)
	}
	return slots
}

func appendRanges(b []byte, ranges []cluster.SlotRange) []byte {
	return wire.AppendBytes(b, wire.AppendSlotRanges(nil, ranges))
}

func readRanges(r *wire.Reader) []cluster.SlotRange {
	list := wire.NewReader(r.Bytes())
	ranges := list.SlotRanges()
	if list.Failed() {
		r.Fail()
	}
	return ranges
}
