package kv

import (
	"bytes"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// SavedLoans is the loans and outcomes in some files of a backup. The zero value has none.
type SavedLoans struct {
	loans    []Loan
	outcomes map[LoanID]Outcome
}

// Read adds those of some slots of one file.
func (s *SavedLoans) Read(slots *cluster.SlotSet, pairs Pairs) error {
	saved := NewMemoryStore()
	err := pairs(func(key, value []byte) error {
		if slot, _ := keyspace.SlotOf(key); len(key) > 1 && key[0] == keyspace.SpaceLoans && slots.Has(slot) {
			saved.Set(key, value)
		}
		return nil
	})
	if err != nil {
		return err
	} else if s.outcomes == nil {
		s.outcomes = map[LoanID]Outcome{}
	}
	return keyspace.ScanLoans(saved, func(slot uint16, deal keyspace.DealID, contents []byte) bool {
		l, ok := readLoan(LoanID{slot, deal}, bytes.Clone(contents))
		if l.IsOutcome() {
			s.outcomes[l.LoanID] = Outcome{changed: l.copies}
		} else {
			s.loans = append(s.loans, l.Loan)
		}
		return ok
	})
}

// HomesOf returns the slots that some slots have lent keys to.
func (s *SavedLoans) HomesOf(lenders *cluster.SlotSet) (homes cluster.SlotSet) {
	for _, l := range s.loans {
		if lenders.Has(int(l.Slot)) {
			homes.Add(int(l.Home), int(l.Home))
		}
	}
	return homes
}

// Returns ends those loans of some slots whose outcomes have been read.
func (s *SavedLoans) Returns(lenders *cluster.SlotSet) (returns []Request) {
	for _, l := range s.loans {
		if outcome, found := s.outcomes[LoanID{l.Home, l.Deal}]; found && lenders.Has(int(l.Slot)) {
			returns = append(returns, ReturnLoan(l.Slot, l.Deal, outcome))
		}
	}
	return returns
}
