package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/digest"
)

func viewContents(t *testing.T, v *View) map[string]string {
	t.Helper()
	check(t, v.CheckCache(t.Context()))
	data, last := map[string]string{}, ""
	check(t, v.Scan(t.Context(), digest.Range{}, func(key, value []byte) bool {
		if string(key) <= last {
			t.Errorf("%q follows %q", key, last)
		}
		data[string(key)], last = string(value), string(key)
		return true
	}))
	return data
}

func unlimitedScrub(o Options) Options {
	o.ScrubBytesPerSecond = 1 << 40
	return o
}

// A view that showed anything else would be a false alarm, which stops a replica.
func TestAViewHoldsExactlyTheDataOfItsIndex(t *testing.T) {
	s, _ := open(t, unlimitedScrub(initialized(t)))
	g, model, random := s.Group(0), map[string]string{}, rand.New(rand.NewPCG(1, 2))
	anyKey := func() string { return fmt.Sprint("key", 100+random.IntN(900)) }
	index := uint64(1)
	change := func() {
		for range 500 {
			switch key, choice := anyKey(), random.IntN(1000); {
			case choice == 0:
				g.DeleteRange([]byte(key), []byte(key[:5]+"z"))
				maps.DeleteFunc(model, func(k, _ string) bool { return k >= key && k < key[:5]+"z" })
			case choice < 100:
				g.Delete([]byte(key))
				delete(model, key)
			case choice < 400:
				model[key] = strings.Repeat(fmt.Sprint(choice), random.IntN(1<<random.IntN(12)))
				g.Set([]byte(key), []byte(model[key]))
			default:
				_, _, err := g.Get([]byte(key))
				check(t, err)
				_, _, err = s.Group(1).Get([]byte(key))
				check(t, err)
			}
		}
		index++
		check(t, g.WriteBatch(at(1, index), founders))
		if random.IntN(4) == 0 {
			check(t, s.flush())
		}
		if random.IntN(8) == 0 {
			must(g.compactRange(keysOf(0).Start, keysOf(0).End))
		}
	}
	for range scaled(60, 2000) {
		change()
		view, want, wantIndex := must(g.View()), maps.Clone(model), index
		change()
		if got := viewContents(t, view); view.Index != wantIndex || !maps.Equal(got, want) {
			t.Fatalf("the view of entry %d is at %d, and has %d keys for %d, or other values", wantIndex, view.Index, len(got), len(want))
		}
		view.Close()
	}
}

func TestAViewShowsWhatFaultyRowsWouldAnswer(t *testing.T) {
	s, _ := open(t, initialized(t))
	g := s.Group(0)
	for _, key := range []string{"flipped", "hidden", "right"} {
		g.Set([]byte(key), []byte("2222"))
	}
	check(t, g.WriteBatch(at(1, 2), founders))
	forgetRows(g)
	g.rows.Admit(g.rows.Ticket(), []byte("flipped"), []byte("2223"), true)
	g.rows.Admit(g.rows.Ticket(), []byte("hidden"), nil, false)
	g.rows.Admit(g.rows.Ticket(), []byte("unwritten"), []byte("x"), true)
	for _, key := range []string{"absent", "flipped", "hidden", "right", "unwritten"} {
		_, _, err := g.Get([]byte(key))
		check(t, err)
	}

	want := map[string]string{"flipped": "2223", "right": "2222", "unwritten": "x"}
	if got := viewContents(t, must(g.View())); !maps.Equal(got, want) {
		t.Fatalf("the view holds %q, want %q", got, want)
	}
}

func TestAViewKeepsToTheScrubsRate(t *testing.T) {
	o := initialized(t)
	o.ScrubBytesPerSecond = 4 << 20
	s, _ := open(t, o)
	for i := range 4 {
		s.Group(0).Set([]byte{byte('a' + i)}, bytes.Repeat([]byte{'v'}, 600<<10))
	}
	check(t, s.Group(0).WriteBatch(at(1, 2), founders))
	began := time.Now()
	if got := viewContents(t, must(s.Group(0).View())); len(got) != 4 || time.Since(began) < 500*time.Millisecond {
		t.Fatalf("%d values of 600 KiB took %v at 4 MiB a second", len(got), time.Since(began))
	}
}

func TestAViewHoldsUpNothing(t *testing.T) {
	s, _ := open(t, initialized(t))
	check(t, applyUpTo(s.Group(0), at(1, 5)))
	view := must(s.Group(0).View())
	check(t, s.Group(0).Drop())
	if got := viewContents(t, view); !maps.Equal(got, dataAt(5)) {
		t.Errorf("after the group was dropped, its view holds %q", got)
	}

	s.disk.waiters.Add(1) // a write waits for space
	if _, err := s.Group(1).View(); !errors.Is(err, ErrViewNeedsRoom) || !errors.Is(view.Check(), ErrViewNeedsRoom) {
		t.Errorf("on a full disk, a new view gives %v, and an old one %v", err, view.Check())
	}
	s.disk.waiters.Add(-1)

	check(t, s.Close())
	if err := view.Check(); !errors.Is(err, ErrClosed) {
		t.Errorf("the view of a closed store gives %v", err)
	}
	view.Close()
}
