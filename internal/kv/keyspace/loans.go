package keyspace

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// DealID names one try at a command that spans slots.
type DealID = [16]byte

// MaxCopy bounds the value of a Copy.
const MaxCopy = 64 << 10

// Copy is a key as its lender has it, or is to have it. An absent key has the kind None.
type Copy struct {
	Key, Value []byte
	Kind       Kind
	// Deadline is a date, or else Counted as the time left, since each group has a TTL clock of its own.
	Deadline int64
	// Withheld marks a lender's copy that has only the kind. KeepsDeadline marks one that comes back with the deadline that it left with.
	Withheld, KeepsDeadline bool
	// WasLive marks one that comes back, and was there when it left.
	WasLive bool
	// FromLend marks one that comes back with a TTL that may count from the Lend. Any other counts from the Return.
	FromLend bool
}

// isWhole reports whether the record is all that there is of its key, and small. Streams and fields' TTLs depend on their group's clocks.
func (r *Record) isWhole() bool {
	return r.members.generation == 0 && r.Kind != KindStream && r.Kind != KindExpiringHash && len(r.Value) <= MaxCopy
}

// Lend returns the copy of a key, which is valid as long as its Record is. It is withheld unless the key is whole, and its value is wanted.
func (v *View) Lend(r Record, wanted bool) Copy {
	if r.Live && (!r.isWhole() || !wanted) {
		return Copy{Key: r.Key, Kind: r.Kind, Withheld: true}
	}
	return Copy{Key: r.Key, Kind: r.Kind, Value: r.Value, Deadline: shifted(r.Deadline, -v.StartIn(r.Slot()))}
}

// TakeBack writes a copy that has changed, whose TTL counts from a reading of its slot's clock. The key may have expired while it was lent.
//
// It may also have come and gone meanwhile, by deletion or by expiry. With showsBrief it is then stored first, so that watchers and subscribers notice.
func (v *View) TakeBack(c Copy, start int64, showsBrief bool) {
	old := v.Load(c.Key)
	if c.WasLive && !old.Live && old.Stored() && !c.KeepsDeadline { // the deal came first, so that is no expiry
		old.Live, old.Kind = true, KindString
	}
	switch deadline := shifted(c.Deadline, start); {
	case showsBrief && c.Kind == None && !old.Live:
		v.Put(old, KindString, nil, 0)
		v.Remove(v.Load(c.Key))
	case c.Kind == None, c.KeepsDeadline && !old.Live:
		v.Remove(old)
	case c.KeepsDeadline:
		v.Put(old, c.Kind, c.Value, old.Deadline)
	case showsBrief && v.HasPassed(old.Slot(), deadline):
		v.Put(old, c.Kind, c.Value, Never)
		v.Expire(v.Load(c.Key))
	default:
		v.Put(old, c.Kind, c.Value, deadline)
	}
}

// Expire erases a key, and tells that it has expired. The sweep leaves a lent key alone, and one that is lent without a break would stay for ever.
func (v *View) Expire(r Record) {
	if v.EraseExpired(r); v.Notes {
		v.Changes = append(v.Changes, Change{Key: r.Key, Removed: true})
	}
}

// ExpireIfDue is for a key whose loan is ending. Like the sweep, it changes nothing that a read could see, so the key need not be in the request's scope.
func (v *View) ExpireIfDue(key []byte) {
	r := Record{Key: key, position: positionOf(key)}
	if stored, found := v.get(v.recordKey(&r)); found {
		if v.read(&r, stored); r.Stored() && !r.Live {
			v.Expire(r)
		}
	}
}

// shifted moves a counted deadline from one clock to another.
func shifted(deadline, by int64) int64 {
	if !IsCounted(deadline) {
		return deadline
	}
	return Counted(max(1, min(ReadingOf(deadline), Never-max(0, by))+by))
}

// borrowing is a View's state while it has copies of other slots' keys.
type borrowing struct {
	home    int
	planted int // the length of the draft, once they were all in it
	unfit   bool
}

// copyVersion stands in for the version of a copy, which no client sees.
const copyVersion = 1

// Borrow puts copies in the draft, where commands find them as they do the keys of the home slot. Only a lender judges
// whether its key has expired, so copies never do. GiveBack must follow, whatever becomes of the request.
//
// The request must fail if it would need a withheld copy, which needs says. It finds that absent.
func (v *View) Borrow(home int, copies []Copy, needs func(Kind) bool) {
	b := &borrowing{home: home}
	for _, c := range copies {
		r := Record{Key: c.Key, position: positionOf(c.Key), Kind: c.Kind, Value: c.Value, Deadline: shifted(c.Deadline, v.StartIn(home)), Version: copyVersion}
		if c.Withheld && needs(c.Kind) {
			b.unfit, r.Kind = true, None
		}
		if v.value = r.encode(v.value[:0]); r.Kind == None {
			v.Draft.Delete(v.recordKey(&r))
		} else {
			v.Draft.Set(v.recordKey(&r), v.value)
		}
	}
	b.planted, v.borrowing = v.Draft.Len(), b
}

func (v *View) isCopy(r *Record) bool { return v.borrowing != nil && r.Slot() != v.borrowing.home }

// HasCopy reports whether a key of another slot has been borrowed.
func (v *View) HasCopy(key []byte) bool {
	r := Record{Key: key, position: positionOf(key)}
	return v.isCopy(&r) && v.Draft.find(v.recordKey(&r)) >= 0
}

// RefuseCopyIn says that the request has made a key of some slot that could not be given back, if it is a copy.
func (v *View) RefuseCopyIn(slot int) {
	if b := v.borrowing; b != nil && slot != b.home {
		b.unfit = true
	}
}

// HasUnfitCopy reports whether the request has needed, or has made, a key of another slot that is not whole. It must then be undone.
func (v *View) HasUnfitCopy() bool { return v.borrowing != nil && v.isUnfit(v.borrowing) }

func (v *View) isUnfit(b *borrowing) bool {
	return b.unfit || slices.ContainsFunc(v.Draft.changes[b.planted:], func(c change) bool {
		slot, _ := SlotOf(c.key)
		return c.key[0] == SpaceMember && slot != b.home
	})
}

// replaceCopy is replace for a copy, which has no part in the group's counts, versions or expiry entries.
func (v *View) replaceCopy(r *Record, kind Kind, value []byte, m members, deadline int64) {
	if deadline != r.Deadline && v.HasPassed(v.borrowing.home, deadline) {
		v.Remove(*r)
		return
	}
	r.Kind, r.Value, r.members, r.Deadline, r.Version = kind, value, m, deadline, copyVersion
	v.borrowing.unfit = v.borrowing.unfit || !r.isWhole() || !v.HasCopy(r.Key)
	v.write(r)
}

// GiveBack returns the copies that have changed, and keeps them all from reaching the store.
func (v *View) GiveBack(copies []Copy) (changed []Copy) {
	start := v.StartIn(v.borrowing.home)
	for _, c := range copies {
		r := Record{Key: c.Key, position: positionOf(c.Key)}
		place := v.Draft.find(v.recordKey(&r))
		last := &v.Draft.changes[place]
		if last.replaced = true; place >= v.borrowing.planted {
			r.decode(last.value) // a deletion has none, which leaves the kind None
			keeps := r.Deadline != 0 && r.Deadline == shifted(c.Deadline, start)
			changed = append(changed, Copy{
				Key: c.Key, Value: bytes.Clone(r.Value), Kind: r.Kind, Deadline: shifted(r.Deadline, -start), KeepsDeadline: keeps, WasLive: c.Kind != None,
			})
		}
	}
	v.borrowing = nil
	return changed
}

// meetsLoan reports whether a key is lent, and notes the first deal that the request has met so.
func (v *View) meetsLoan(key []byte) bool {
	deal, isLent := v.LentTo[string(key)]
	if isLent && v.AwaitedDeal == nil {
		v.AwaitedDeal = new(deal)
	}
	return isLent
}

func (v *View) loanKey(slot uint16, deal DealID) []byte {
	v.key = append(binary.BigEndian.AppendUint16(append(v.key[:0], SpaceLoans), slot), deal[:]...)
	return v.key
}

// Loan returns a copy of what SetLoan has stored for a slot's part in a deal, or nil.
func (v *View) Loan(slot uint16, deal DealID) []byte {
	stored, _ := v.get(v.loanKey(slot, deal))
	return bytes.Clone(stored)
}

// SetLoan stores a slot's part in a deal, or deletes it if it is empty. It outlasts a Flush.
func (v *View) SetLoan(slot uint16, deal DealID, contents []byte) {
	if len(contents) == 0 {
		v.delete(v.loanKey(slot, deal))
	} else {
		v.set(v.loanKey(slot, deal), contents)
	}
}

// ScanLoans visits all that SetLoan has stored, while visit finds it sound.
func ScanLoans(store Store, visit func(slot uint16, deal DealID, contents []byte) (sound bool)) error {
	sound := true
	err := store.Scan([]byte{SpaceLoans}, []byte{SpaceLoans + 1}, func(key, value []byte) bool {
		sound = len(key) == 1+2+len(DealID{}) && visit(binary.BigEndian.Uint16(key[1:]), DealID(key[1+2:]), value)
		return sound
	})
	if !sound {
		return ErrCorrupt
	}
	return err
}
