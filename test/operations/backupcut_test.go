package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/backup"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

const cities = 3

// accountIn returns a payer's key in a city, which is one of the groups of birth.
func accountIn(city, payer int) string {
	for tag, slots := 0, (&cluster.Config{Groups: cities}).FirstSlots(); ; tag++ {
		if key := fmt.Sprintf("{%d}account:%d", tag, payer); int(slots.GroupOf(cluster.Slot([]byte(key)))) == city {
			return key
		}
	}
}

// payers each carry ever larger sums round the cities. A sum is taken out of one account, and once that is acknowledged put into
// the next. So at any one moment a payer's accounts total zero, or else lack exactly the sum that is on its way.
type payers struct {
	payments [4]atomic.Int64
	stop     func()
}

func startPayers(t *testing.T, c *lab.Cluster) *payers {
	p, connection := new(payers), connect(t, c, "a")
	var stopping atomic.Bool
	var paying sync.WaitGroup
	for payer := range p.payments {
		paying.Go(func() {
			for sum := 1; !stopping.Load(); sum++ {
				for i, change := range []int{-sum, sum} {
					if err := connection.Write(context.Background(), "INCRBY", accountIn((sum+i)%cities, payer), change).Err(); err != nil {
						t.Error(err)
						return
					}
				}
				p.payments[payer].Add(1)
			}
		})
	}
	p.stop = func() { stopping.Store(true); paying.Wait() }
	t.Cleanup(p.stop)
	return p
}

// awaitRound returns once every payer has changed all its accounts.
func (p *payers) awaitRound(t *testing.T) {
	for payer := range p.payments {
		want := p.payments[payer].Load() + 2*cities
		eventually(t, func() error {
			if p.payments[payer].Load() < want {
				return fmt.Errorf("payer %d has stopped", payer)
			}
			return nil
		})
	}
}

// tornPayers restores a backup, and lists the payers whose accounts are as they never were together.
func (p *payers) tornPayers(t *testing.T, dir string) (torn []string) {
	connection := plainClient(t, restoredInto(t, 2, dir, nil))
	for payer := range p.payments {
		var got, then [cities]int
		for city := range got {
			var err error
			got[city], err = connection.Get(t.Context(), accountIn(city, payer)).Int()
			must(t, err)
		}
		for step := 2; then != got && step <= 2*int(p.payments[payer].Load())+1; step++ {
			sum := step / 2
			then[(sum+step%2)%cities] += sum * (2*(step%2) - 1)
		}
		if then != got {
			torn = append(torn, fmt.Sprintf("payer %d has %v, which total %d", payer, got, got[0]+got[1]+got[2]))
		}
	}
	return torn
}

// takeInterrupted takes a backup a group at a time, and runs a step after the first.
func takeInterrupted(t *testing.T, c *lab.Cluster, o backup.Options, step func()) error {
	o.Parallel, o.Warnings, o.Progress = 1, io.Discard, &afterLine{text: "group 0: saved", step: step}
	return backup.Take(t.Context(), api.NewClient(c.Password, nil), c.Config(), o)
}

func unfinishedCut(t *testing.T, dir string) (cut entry.Cut) {
	text, err := os.ReadFile(filepath.Join(dir, "IN-PROGRESS", "cut.json"))
	if err != nil || json.Unmarshal(text, &cut) != nil {
		t.Errorf("the cut is %q, %v", text, err)
	}
	return cut
}

func TestABackupIsOneCutThroughAFailoverAndAMove(t *testing.T) {
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 3, Groups: cities, Direct: true}), program(labtest.Binary(t))
	load, uncut, whole := startPayers(t, c), t.TempDir(), t.TempDir()
	load.awaitRound(t)
	must(t, takeInterrupted(t, c, backup.Options{Dir: uncut, NoCut: true, Patience: patience}, func() { load.awaitRound(t) }))
	var cut entry.Cut
	must(t, takeInterrupted(t, c, backup.Options{Dir: whole, Patience: patience}, func() {
		cut = unfinishedCut(t, whole)
		load.awaitRound(t)
		load.stop()
		operate(t, c, "move-slots", "--key", accountIn(1, 0), "--to", "0")
		operate(t, c, "move-leader", "2", "n2")
		must(t, c.Node("n2").Kill())
	}))

	if torn := load.tornPayers(t, uncut); len(torn) == 0 {
		t.Error("copies of different moments agree, so this test could not show a tear")
	}
	if torn := load.tornPayers(t, whole); len(torn) > 0 {
		t.Errorf("the backup is torn: %v", torn)
	}
	for dir, want := range map[string]string{uncut: "it is not one cut", whole: "it is one cut"} {
		if output, _ := holdfast.succeeds(t, "verify", "--from", dir); !strings.Contains(output, want) {
			t.Errorf("verify did not say %q, but:\n%s", want, output)
		}
	}
	awaitRelease(t, c, cut, c.Node("n0"), c.Node("n1"))
}

// awaitRelease waits until some nodes no longer hold the last group as of a cut.
func awaitRelease(t *testing.T, c *lab.Cluster, cut entry.Cut, nodes ...*lab.Node) {
	for _, n := range nodes {
		eventually(t, func() error {
			stream, err := api.NewClient(c.Password, nil).BackupAt(t.Context(), n.Node, cities-1, cut)
			if err == nil {
				stream.Close()
			}
			if !api.RefusedWith(err, http.StatusGone) {
				return fmt.Errorf("%s still holds the cut: %v", n.Name, err)
			}
			return nil
		})
	}
}

func TestABackupThatHasLostItsCutFailsUnlessItIsToldToDoWithout(t *testing.T) {
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 3, Groups: cities, Direct: true}), program(labtest.Binary(t))
	dir := t.TempDir()
	interrupted, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	client := api.NewClient(c.Password, nil)
	options := backup.Options{Dir: dir, Parallel: 1, Patience: patience, Warnings: io.Discard, Progress: &afterLine{text: "group 0: saved", step: interrupt}}
	if backup.Take(interrupted, client, c.Config(), options) == nil {
		t.Fatal("the backup was not interrupted")
	}
	cut := unfinishedCut(t, dir)
	for _, n := range c.Nodes() {
		_, err := client.AskAboutCut(t.Context(), n.Node, api.CutRequest{Action: api.EndCut, Cut: cut})
		must(t, err)
	}
	awaitRelease(t, c, cut, c.Nodes()...)

	holdfast.fails(t, "as of the backup's cut", privileged(c, "backup", "--out", dir, "--resume", "--patience", "0s")...)
	holdfast.fails(t, "not a finished backup", "verify", "--from", dir)
	if _, warnings := holdfast.succeeds(t, privileged(c, "backup", "--out", dir, "--resume", "--no-cut")...); !strings.Contains(warnings, "not one cut") {
		t.Errorf("it warned %q", warnings)
	}
	if output, _ := holdfast.succeeds(t, "verify", "--from", dir); !strings.Contains(output, "not one cut") {
		t.Errorf("verify said:\n%s", output)
	}
}
