package loan

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
)

// Group is the replica that a Keeper serves.
type Group interface {
	Node
	// Patience is how long a healthy deal may keep a loan, given the node of its Borrower.
	Patience(borrower cluster.NodeID) time.Duration
	// Resume runs a read that has waited, or proposes a write. It must lead to a call of Answered or of Wait.
	Resume(Request)
	// Refuse ends an attempt that has waited. A nil reply says that there was no room for it.
	Refuse(route entry.Route, reply []byte)
}

// Keeper follows one group's loans and outcomes, and sees that they end. At the leader it also holds the requests that wait for them.
type Keeper struct {
	group Group

	byID map[kv.LoanID]*record
	open []*record // oldest first, with some that have ended
	// silent has the groups that have left a Cancel unanswered, and so would hold any further keys too.
	silent []cluster.GroupID

	queue
}

// record is a loan or an outcome.
type record struct {
	kv.Loan
	since   time.Duration
	ended   bool
	waiters int

	settling    bool
	hasWord     bool          // the home has answered the last Cancel that has ended
	idleSince   time.Duration // when it began, or was last settled in vain
	silentSince time.Duration // when the home was first asked, if it has not answered since
}

// NewKeeper returns one that knows of no loan.
func NewKeeper(group Group) Keeper { return Keeper{group: group} }

// Note takes the changes that the replica's state machine has made, and reports whether Release may have work.
func (k *Keeper) Note(changes kv.LoanChanges) bool {
	known := k.byID
	if changes.Afresh {
		for _, r := range k.open {
			r.ended = true
		}
		k.byID, k.open = nil, nil
	}
	for _, change := range changes.List {
		if r := k.byID[change.LoanID]; r != nil {
			r.ended = true
			delete(k.byID, r.LoanID)
		}
		if !change.Ended {
			k.add(change.Loan, known[change.LoanID])
		}
	}
	k.mayHaveTurn = k.mayHaveTurn || len(k.waiting) > 0 && (changes.Afresh || len(changes.List) > 0)
	return len(k.waiting) > 0
}

// add takes what was known of the loan before the list began afresh, if anything.
func (k *Keeper) add(loan kv.Loan, earlier *record) {
	r := &record{Loan: loan, since: k.group.Now()}
	if earlier != nil {
		r.since = earlier.since
	}
	r.idleSince = r.since
	if k.byID == nil {
		k.byID = map[kv.LoanID]*record{}
	}
	k.byID[r.LoanID], k.open = r, append(k.open, r)
}

// Tick must be called every few tens of milliseconds.
func (k *Keeper) Tick(leads bool) {
	if k.silent = k.silent[:0]; len(k.open)+len(k.waiting) == 0 {
		return
	}
	k.open = slices.DeleteFunc(k.open, func(r *record) bool { return r.ended })
	now, patiences := k.group.Now(), map[cluster.NodeID]time.Duration{}
	for _, r := range k.open {
		patience, known := patiences[r.Deal.Node()]
		if !known {
			patience = k.group.Patience(r.Deal.Node())
			patiences[r.Deal.Node()] = patience
		}
		if r.isOverdue(now, patience, leads) {
			k.settle(r)
		}
		if r.silentSince != 0 && now-r.silentSince > patience && !slices.Contains(k.silent, k.group.GroupOf(r.Home)) {
			k.silent = append(k.silent, k.group.GroupOf(r.Home))
		}
	}
	k.refuseLate()
}

// isOverdue leaves an outcome the time for its Returns, and for its Borrower to gather more. A follower waits twice as long as
// the leader, which may have no way to the other group. Its view may be out of date, but the steps are safe from any node, at any time.
func (r *record) isOverdue(now, patience time.Duration, leads bool) bool {
	if r.IsOutcome() {
		patience += patience + forgetEvery
	}
	if !leads {
		patience += patience
	}
	return now-r.idleSince >= patience
}

// settle asks the home about a deal, and passes its word on to the lenders.
func (k *Keeper) settle(r *record) {
	if r.settling {
		return
	}
	var lenders []uint16
	if !r.IsOutcome() {
		lenders = []uint16{r.Slot}
	}
	if r.settling = true; r.silentSince == 0 && !r.IsOutcome() {
		r.silentSince = max(1, k.group.Now())
	}
	end := func(mayForget bool, returns kv.Causes) {
		if r.settling, r.idleSince = false, k.group.Now(); mayForget {
			k.group.Send(kv.ForgetOutcomes([]kv.LoanID{{Slot: r.Home, Deal: r.Deal}}, returns), ignore)
		}
	}
	k.group.Send(kv.CancelDeal(r.Home, r.Deal), func(reply []byte, _ Fate) {
		outcome, ok := kv.ReadCancel(reply)
		if r.hasWord = ok; !ok {
			end(false, nil)
			return
		}
		r.silentSince = 0
		giveBack(k.group, r.Deal, lenders, outcome, end)
	})
}

// Report is what an operator is told of a group.
type Report struct {
	Loans    int `json:"loans"`
	Outcomes int `json:"outcomes"`
	// Oldest is how long this replica has known the oldest loan, and Borrower is the group of that deal's home.
	Oldest   time.Duration   `json:"oldest_ns"`
	Borrower cluster.GroupID `json:"borrower"`
	// HasWord says that the home has answered, so that it is this group which has failed to take the keys back.
	HasWord bool `json:"has_word,omitempty"`
}

// Report counts what is open.
func (k *Keeper) Report() (report Report) {
	for _, r := range k.open {
		switch {
		case r.ended:
		case r.IsOutcome():
			report.Outcomes++
		default:
			if report.Loans++; k.group.Now()-r.since >= report.Oldest {
				report.Oldest, report.Borrower, report.HasWord = k.group.Now()-r.since, k.group.GroupOf(r.Home), r.hasWord
			}
		}
	}
	return report
}
