package core

// Withdrawable is a Waiter that may have to answer its client while the loop is late. It may refuse a write, and not
// call it unknown, between Offer and the next Claim: no attempt is open then, and none is made once Claim has failed.
type Withdrawable interface {
	// Offer says that no attempt at the write can take effect.
	Offer()
	// Claim takes the offer back, and reports whether it came before any withdrawal.
	Claim() bool
}

// offer goes by the same rule as Origin.fail. Waiters that have joined get no offer, and share the first one's refusal.
func (r *request) offer() {
	if w, ok := r.waiter.(Withdrawable); ok && r.Write && len(r.open) == 0 {
		w.Offer()
	}
}

// claim must succeed before every attempt.
func (r *request) claim() bool {
	w, ok := r.waiter.(Withdrawable)
	return !ok || w.Claim()
}
