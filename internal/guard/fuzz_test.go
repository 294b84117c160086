package guard

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/wire"
)

// fuzzDecoder checks that a sample survives the wire, that none of its prefixes
// passes for a message, and that whatever else is accepted survives the wire too.
func fuzzDecoder[M interface {
	comparable
	Append([]byte) []byte
}](f *testing.F, read func(*wire.Reader) M, sample M) {
	decode := func(b []byte) (M, error) {
		r := wire.NewReader(b)
		return read(r), r.Close()
	}
	encoded := sample.Append(nil)
	if got, err := decode(encoded); err != nil || got != sample {
		f.Fatalf("%+v came back as %+v (%v)", sample, got, err)
	}
	for size := range encoded {
		if _, err := decode(encoded[:size]); err == nil {
			f.Fatalf("the first %d of %d bytes pass for a message", size, len(encoded))
		}
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, b []byte) {
		if first, err := decode(b); err == nil {
			if again, err := decode(first.Append(nil)); err != nil || again != first {
				t.Fatalf("%+v came back as %+v (%v)", first, again, err)
			}
		}
	})
}

func FuzzReadHeartbeat(f *testing.F) {
	fuzzDecoder(f, ReadHeartbeat, Heartbeat{
		Stamp: time.Hour, Echo: 2, Held: 3, Ask: 4, Farthest: 11, Epoch: 5, Granted: 6, Length: 7,
		Wall: -8, Steady: true, Jump: -13, Lag: 14, Synced: 9, Witnessed: 10, HasRecord: true, Recorded: 12, DiskOK: true, Hurry: true,
	})
}

func FuzzReadStateUpdate(f *testing.F) {
	fuzzDecoder(f, ReadStateUpdate, StateUpdate{
		MemberState: MemberState{
			Term: 1 << 40, Last: Position{Term: 4, Index: 5}, Follows: Support{Leader: 6, Term: 7, Epoch: 8},
			Trust: Sealed, Serial: 10, Resigned: Resignation{Term: 16, Transferee: 11}, Leads: true, SupportEnding: true, CanVote: true, Preferred: true,
		},
		Version: 12, Ack: 13, Proof: Proof{Serial: 14, Index: 15},
	})
}
