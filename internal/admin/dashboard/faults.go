package dashboard

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
)

// Fault is a kind of harm that a viewer may switch on and off.
type Fault struct {
	Name   string
	Inject func(context.Context) (heal func() error, err error)
}

type switches struct {
	faults []Fault

	mu sync.Mutex
	// heals holds, by position in faults, how to end each fault that is on.
	heals map[int]func() error
}

func (s *switches) list(w http.ResponseWriter, _ *http.Request) {
	type state struct {
		Name string `json:"name"`
		On   bool   `json:"on"`
	}
	states := make([]state, len(s.faults))
	s.mu.Lock()
	for i, fault := range s.faults {
		states[i] = state{fault.Name, s.heals[i] != nil}
	}
	s.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(states)
}

// throw switches a fault on for PUT, and off for DELETE.
func (s *switches) throw(w http.ResponseWriter, r *http.Request) {
	number, err := strconv.Atoi(r.PathValue("number"))
	if err != nil || number < 0 || number >= len(s.faults) {
		http.Error(w, "there is no such fault", http.StatusNotFound)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch heal := s.heals[number]; {
	case r.Method == http.MethodPut && heal == nil:
		s.heals[number], err = s.faults[number].Inject(r.Context())
	case r.Method == http.MethodDelete && heal != nil:
		delete(s.heals, number)
		err = heal()
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}
