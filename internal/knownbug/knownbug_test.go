package knownbug

import (
	"errors"
	"testing"
)

// verdict is a test that only notes whether it was failed.
type verdict struct {
	testing.TB
	failed bool
}

func (*verdict) Helper()                 {}
func (*verdict) Logf(string, ...any)     {}
func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestWhenAMarkFailsItsTest(t *testing.T) {
	shown := errors.New("a write was lost")
	for _, c := range []struct {
		name    string
		mark    func(testing.TB, string, error)
		strict  string
		symptom error
		fails   bool
	}{
		{"expected and shown", Expect, "", shown, false},
		{"expected and not shown", Expect, "", nil, true},
		{"at its ceiling", Expect, "", UpTo(3, 3, shown), false},
		{"above its ceiling", Expect, "", UpTo(3, 4, shown), true},
		{"allowed and shown", Allow, "", shown, false},
		{"allowed and not shown", Allow, "", nil, false},
		{"strictly expected and shown", Expect, "1", shown, true},
		{"strictly expected and not shown", Expect, "1", nil, false},
		{"strictly allowed and shown", Allow, "1", shown, true},
	} {
		t.Setenv("HOLDFAST_STRICT", c.strict)
		var v verdict
		if c.mark(&v, "B1", c.symptom); v.failed != c.fails {
			t.Errorf("%s: failed is %v, want %v", c.name, v.failed, c.fails)
		}
	}
}
