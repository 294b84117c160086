package apply

import (
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

func TestALongRunOfReadsIsAnsweredInOrderAndInParts(t *testing.T) {
	executor, _ := NewExecutor(1, kv.NewStoreAt(level.Newest), time.Minute)
	executor.ReadsPerStep = 4
	request, _ := kv.Prepare([][]byte{[]byte("GET"), []byte("key")})
	for name, test := range map[string]struct {
		step func(*Work) (Result, error)
		want []int
	}{"Step": {executor.Step, []int{4, 4, 2}}, "TryStep": {executor.TryStep, []int{10}}} {
		var work Work
		for ticket := range uint64(10) {
			work.Reads = append(work.Reads, Read{Route: entry.Route{Origin: 1, Ticket: ticket}, Request: request})
		}
		var parts []int
		for more, next := true, uint64(0); more; {
			out, err := test.step(&work)
			if err != nil {
				t.Fatal(err)
			}
			for _, answer := range out.Answers {
				if answer.Route.Ticket != next {
					t.Errorf("%s answered read %d in place of %d", name, answer.Route.Ticket, next)
				}
				next++
			}
			parts, more = append(parts, len(out.Answers)), out.More
		}
		if !slices.Equal(parts, test.want) {
			t.Errorf("%s answered in parts of %v, want %v", name, parts, test.want)
		}
	}
}
