package tree

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/work"
)

// key is one key in a store of its own.
type key struct {
	store *keyspace.MemoryStore
	state keyspace.State
	order Order
}

func newKey(order Order) *key {
	return &key{store: keyspace.NewMemoryStore(), state: keyspace.NewState(), order: order}
}

// use runs one command, and returns its work.
func (k *key) use(command func(*Tree)) (spent int, err error) {
	var view keyspace.View
	meter := work.Meter{Permitted: true}
	view.Begin(k.store, &k.state, &meter, 0, 0)
	defer view.End()
	err = Guard(func() error {
		command(Open(&view, view.Load([]byte("k")), k.order))
		return nil
	})
	return meter.Spent(), err
}

func (k *key) must(t *testing.T, command func(*Tree)) (spent int) {
	t.Helper()
	spent, err := k.use(command)
	if err != nil {
		t.Fatal(err)
	}
	return spent
}

func (k *key) memberKeys() (keys [][]byte) {
	_ = k.store.Scan([]byte{keyspace.SpaceMember}, []byte{keyspace.SpaceMember + 1}, func(key, _ []byte) bool {
		keys = append(keys, key)
		return true
	})
	return keys
}

// check holds the pages under p to their limits and bounds, and counts the members that they use.
func check(t *testing.T, tree *Tree, p *page) (members int) {
	if p != tree.root && p.height != anyHeight && (len(p.texts) == 0 || p.exceeds(maxPageBytes)) {
		t.Fatalf("a page has %d texts, and weighs %d", len(p.texts), p.weight())
	}
	if len(p.texts) > maxDiscards {
		t.Fatalf("%d discards are in one page", len(p.texts))
	}
	for i, s := range p.texts {
		if s.spilled != 0 {
			members++
		}
		if !p.isLeaf() {
			members += 1 + check(t, tree, tree.child(p, i))
		}
	}
	return members
}

// randomEntry makes some entries that are spilled, and that differ only in their last bytes.
func randomEntry(random *rand.Rand) []byte {
	padding := []int{0, 0, 0, 20, spilledHead - 1, spilledHead, maxInline - 2, 400}[random.IntN(8)]
	return fmt.Append(nil, strings.Repeat("5", padding), random.IntN(5000))
}

func TestATreeActsAsASlice(t *testing.T) {
	for seed := range uint64(4) {
		random, k, tallest := rand.New(rand.NewPCG(seed, 0)), newKey(seed%2 == 0), byte(0)
		var model [][]byte
		randomSpan := func(most int) Span {
			from := random.IntN(len(model) + 1)
			return Span{int64(from), int64(min(len(model), from+random.IntN(most)))}
		}
		insert := func(tree *Tree) {
			entry := randomEntry(random)
			if k.order == AsInserted {
				rank := []int{0, len(model), random.IntN(len(model) + 1)}[random.IntN(3)]
				tree.Insert(int64(rank), entry)
				model = slices.Insert(model, rank, entry)
				return
			}
			want, there := slices.BinarySearchFunc(model, entry, bytes.Compare)
			if rank, found := tree.Find(entry); rank != int64(want) || found != there {
				t.Fatalf("found %q at %d, %v; want %d, %v", entry, rank, found, want, there)
			} else if !found {
				tree.Add(entry)
				model = slices.Insert(model, want, entry)
			}
		}
		for step := range 400 {
			k.must(t, func(tree *Tree) {
				for range random.IntN(70) {
					if growing := step%200 < 150; growing && random.IntN(20) > 0 {
						insert(tree)
						continue
					}
					span := randomSpan([]int{3, 3, 3, 3, 3, 3, 3, 60}[random.IntN(8)])
					if step%100 == 99 && random.IntN(20) == 0 {
						span = randomSpan(3000)
					}
					if seed >= 2 && random.IntN(2) == 0 {
						tree.Discard(span)
					} else {
						tree.Delete(span)
					}
					model = slices.Delete(model, int(span.From), int(span.To))
				}
				if step%50 > 10 { // the discards pile up at first
					tree.Reclaim(nil)
				}
				tree.Save(keyspace.KindList)
			})
			k.must(t, func(tree *Tree) {
				span, backward := randomSpan(300), step%2 == 0
				if step%10 == 0 {
					span = tree.All()
					if used := check(t, tree, tree.root) + check(t, tree, &tree.discards); used != len(k.memberKeys()) || int64(used) != tree.members.Len() || uint64(used) != tree.own {
						t.Fatalf("the tree uses %d members, counts %d, and has %d", used, tree.members.Len(), len(k.memberKeys()))
					}
				}
				got := slices.Collect(tree.Entries(span, backward))
				if backward {
					slices.Reverse(got)
				}
				if tree.Len() != int64(len(model)) || !slices.EqualFunc(got, model[span.From:span.To], bytes.Equal) {
					t.Fatalf("seed %d, step %d: the entries of %v differ", seed, step, span)
				}
				tallest = max(tallest, tree.root.height)
			})
		}
		if tallest < 2 {
			t.Errorf("seed %d reached only height %d", seed, tallest)
		}
	}
}

func numbered(i int) []byte { return fmt.Appendf(nil, "entry:%012d", i) }

func filled(t *testing.T, count int) *key {
	k := newKey(ByBytes)
	for first := 0; first < count; first += 1000 {
		k.must(t, func(tree *Tree) {
			for i := first; i < first+1000; i++ {
				tree.Add(numbered(2 * i))
			}
			tree.Save(keyspace.KindSortedSet)
		})
	}
	return k
}

func TestGrowthAtOneEndFillsPages(t *testing.T) {
	const count = 20_000
	if pages, full := len(filled(t, count).memberKeys()), count*(len(numbered(0))+1)/maxPageBytes; pages > full*11/10 {
		t.Errorf("%d pages hold what would fill %d", pages, full)
	}
}

func TestWorkGrowsOnlyWithHeight(t *testing.T) {
	cost := func(count int) int {
		return filled(t, count).must(t, func(tree *Tree) {
			tree.Add(numbered(count + 1))
			tree.Delete(Span{tree.Rank(numbered(count / 2)), tree.Rank(numbered(count/2 + 10))})
			tree.Save(keyspace.KindSortedSet)
		})
	}
	if small, large := cost(2000), cost(200_000); large > 3*small {
		t.Errorf("the work is %d among 2,000 entries, and %d among 200,000", small, large)
	}
}

func TestAMissingOrCutMemberHalts(t *testing.T) {
	k := filled(t, 1000)
	k.must(t, func(tree *Tree) {
		tree.Add(bytes.Repeat([]byte("x"), maxInline+1))
		tree.Save(keyspace.KindSortedSet)
	})
	for _, name := range k.memberKeys() {
		stored, _, _ := k.store.Get(name)
		for _, damage := range []func(){func() { k.store.Delete(name) }, func() { k.store.Set(name, stored[:len(stored)-1]) }} {
			damage()
			if _, err := k.use(func(tree *Tree) { _ = slices.Collect(tree.Entries(tree.All(), false)) }); !errors.Is(err, ErrHalted) {
				t.Errorf("with damage to %q, got %v", name, err)
			}
		}
		k.store.Set(name, stored)
	}
}

func TestEveryDiscardedEntryIsForgottenOnce(t *testing.T) {
	const count = 100_000
	k, forgotten := filled(t, count), map[string]int{}
	forget := func(entry []byte) { forgotten[string(entry)]++ }
	for _, span := range []Span{{50_000, 90_000}, {10, 30_000}, {5, 30_000}} {
		spent := k.must(t, func(tree *Tree) {
			tree.Discard(span)
			tree.Reclaim(forget)
			tree.Save(keyspace.KindList)
		})
		if spent > hurriedUntil+1<<20 {
			t.Errorf("discarding %v took %d units of work", span, spent)
		}
	}
	for changes := 0; len(k.memberKeys()) > 2; changes++ {
		if changes == count/100 {
			t.Fatalf("%d members are left", len(k.memberKeys()))
		}
		k.must(t, func(tree *Tree) {
			tree.Reclaim(forget)
			tree.Save(keyspace.KindList)
		})
	}
	k.must(t, func(tree *Tree) {
		for entry := range tree.Entries(tree.All(), false) {
			forget(entry)
		}
	})
	for i := range count {
		if times := forgotten[string(numbered(2*i))]; times != 1 {
			t.Fatalf("entry %d was forgotten or kept %d times", i, times)
		}
	}
}
