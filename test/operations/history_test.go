package operations

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/files"
	"github.com/tarrow/holdfast/internal/admin/history"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// follow starts a continuous backup, and returns once it can be rewound. The test's end kills it.
func (p program) follow(t *testing.T, c *lab.Cluster, out string, flags ...string) *exec.Cmd {
	follower := p.startUntil(t, "the history reaches", privileged(c, append([]string{"backup", "--follow", "--out", out}, flags...)...)...)
	t.Cleanup(func() { follower.Process.Kill(); follower.Wait() })
	return follower
}

// awaitHistory returns once verify says that a moment can be had. It returns what that said.
func (p program) awaitHistory(t *testing.T, dir string, moment time.Time) (said string) {
	t.Helper()
	eventually(t, func() (err error) {
		if said, err = p.run(t, "verify", "--from", dir); err != nil {
			return err
		}
		if spans := spansIn(said); spans[len(spans)-1][1].Before(moment) {
			return fmt.Errorf("the history does not reach %s: %s", moment, said)
		}
		return nil
	})
	return said
}

func spansIn(text string) (spans [][2]time.Time) {
	for _, found := range regexp.MustCompile(`from (\S+Z) to (\S+Z)`).FindAllStringSubmatch(text, -1) {
		from, _ := time.Parse(time.RFC3339, found[1])
		to, _ := time.Parse(time.RFC3339, found[2])
		spans = append(spans, [2]time.Time{from, to})
	}
	return spans
}

// rewind returns the time and the uncertainty that the command printed.
func (p program) rewind(t *testing.T, from, to, out string) (time.Time, time.Duration) {
	t.Helper()
	output, _ := p.succeeds(t, "rewind", "--from", from, "--to", to, "--out", out)
	said := regexp.MustCompile(`acknowledged before (\S+), and none that was sent more than (\S+) after`).FindStringSubmatch(output)
	if said == nil {
		t.Fatalf("rewind said:\n%s", output)
	}
	moment, _ := time.Parse(time.RFC3339, said[1])
	uncertainty, _ := time.ParseDuration(said[2])
	p.succeeds(t, "verify", "--from", out)
	return moment, uncertainty
}

// reading is the counters' acknowledged values, as they were at some time between from and to.
type reading struct {
	from, to time.Time
	values   []int64
}

// keepReading notes the counters every few milliseconds, until the result is called.
func (l *counters) keepReading() (stop func() []reading) {
	result := make(chan []reading)
	go func() {
		for readings := []reading(nil); ; {
			r := reading{from: time.Now()}
			for i := range l.acknowledged {
				r.values = append(r.values, l.acknowledged[i].Load())
			}
			r.to = time.Now()
			readings = append(readings, r)
			select {
			case result <- readings:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	}()
	return func() []reading { return <-result }
}

// expectCountersAt checks both sides of a rewind's promise. Each counter has one write under way at most.
func expectCountersAt(t *testing.T, c *lab.Cluster, readings []reading, moment time.Time, uncertainty time.Duration) {
	t.Helper()
	before, after, connection := readings[0], readings[len(readings)-1], plainClient(t, c)
	for _, r := range readings {
		if r.to.Before(moment) {
			before = r
		} else if r.from.After(moment.Add(uncertainty)) {
			after = r
			break
		}
	}
	for i := range before.values {
		if got, _ := connection.Get(t.Context(), counterKey(i)).Int64(); got < before.values[i] || got > after.values[i]+1 {
			t.Errorf("rewound to %s within %s, counter %d is %d; want from %d to %d", moment, uncertainty, i, got, before.values[i], after.values[i]+1)
		}
	}
}

func historyAge(t *testing.T, n *lab.Node) (seconds float64, reported bool) {
	response, err := http.Get("http://" + n.HTTP + "/metrics")
	must(t, err)
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	_, value, reported := strings.Cut(string(text), "\nholdfast_history_age_seconds ")
	value, _, _ = strings.Cut(value, "\n")
	seconds, _ = strconv.ParseFloat(value, 64)
	return seconds, reported
}

// The drill for a bad deploy. On the way a leader dies, a group is added, slots move, and the follower is killed.
func TestAHistoryGoesBackToJustBeforeABadDeploy(t *testing.T) {
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 3, Groups: 3, Direct: true}), program(labtest.Binary(t))
	fill(t, c)
	want, dir, load := contents(t, c), filepath.Join(t.TempDir(), "history"), startCounters(t, c, "a", "b")
	stopReading, follower := load.keepReading(), holdfast.follow(t, c, dir)

	operate(t, c, "add-groups", "1")
	operate(t, c, "move-slots", "--key", "trip:7", "--to", "3")
	operate(t, c, "move-leader", "1", "n2")
	must(t, c.Node("n2").Kill())
	holdfast.awaitHistory(t, dir, time.Now())
	must(t, follower.Process.Kill())
	unattended := time.Now().Truncate(time.Millisecond).Add(200 * time.Millisecond)
	time.Sleep(400 * time.Millisecond)
	follower = holdfast.follow(t, c, dir)

	lastGood := time.Now().Truncate(time.Millisecond)
	holdfast.awaitHistory(t, dir, lastGood) // so that no uncertainty reaches the deploy
	for key := range want {
		must(t, plainClient(t, c).Del(t.Context(), key).Err())
	}
	load.stop()
	readings := stopReading()
	holdfast.awaitHistory(t, dir, time.Now())
	if leader, _, err := c.Leader(t.Context(), 0); err != nil {
		t.Error(err)
	} else if age, reported := historyAge(t, leader); !reported || age <= 0 {
		t.Errorf("%s reports an age of %v", leader.Name, age)
	}
	must(t, follower.Process.Signal(syscall.SIGTERM))
	must(t, follower.Wait())

	for to, keys := range map[string]int{unattended.Format(time.RFC3339Nano): len(want), lastGood.Format(time.RFC3339Nano): len(want), "latest": 0} {
		out := t.TempDir()
		moment, uncertainty := holdfast.rewind(t, dir, to, out)
		t.Logf("rewound to %s within %s", to, uncertainty)
		restored := holdfast.restoreInto(t, 2, out)
		expectCountersAt(t, restored, readings, moment, uncertainty)
		got := contents(t, restored)
		for key, value := range got {
			if want[key] != value {
				t.Errorf("as of %s, %s is %.60q; want %.60q", to, key, value, want[key])
			}
		}
		if len(got) != keys {
			t.Errorf("as of %s there are %d keys; want %d", to, len(got), keys)
		}
	}
	refusesWhatItLacks(t, holdfast, dir, lastGood)
}

func refusesWhatItLacks(t *testing.T, holdfast program, dir string, good time.Time) {
	out := t.TempDir() // a refusal must leave it empty
	for _, to := range []time.Time{good.Add(-time.Hour), good.Add(time.Hour)} {
		holdfast.fails(t, "outside the history; any time from", "rewind", "--from", dir, "--to", to.Format(time.RFC3339), "--out", out)
	}
	holdfast.fails(t, "a time with its zone", "rewind", "--from", dir, "--to", "14:03", "--out", out)
	holdfast.fails(t, "holds no history", "rewind", "--from", out, "--to", "latest", "--out", t.TempDir())
	holdfast.fails(t, "make a backup of it with `holdfast rewind`", "restore", "--from", dir, "--cluster", "none", "--name", "n0", "--data", out)

	last, err := history.Dir(dir).Last()
	must(t, err)
	path := history.Dir(dir).SegmentPath(last.Sequence)
	data, err := os.ReadFile(path)
	must(t, err)
	data[len(data)/2] ^= 1
	must(t, os.WriteFile(path, data, 0o600))
	holdfast.fails(t, path+" is damaged", "verify", "--from", dir)
	holdfast.fails(t, "can be had", "rewind", "--from", dir, "--to", "latest", "--out", out)
	holdfast.rewind(t, dir, good.Format(time.RFC3339Nano), out)
}

// The nodes restart while the follower is away, and so keep no log for it.
func TestAHistoryIsPrunedAndRefusesItsHoles(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 1, Groups: 2, Direct: true, Flags: []string{"--archive-size=0"}}), program(labtest.Binary(t))
	dir, connection := t.TempDir(), plainClient(t, c)
	follower := holdfast.follow(t, c, dir)
	holdfast.awaitHistory(t, dir, time.Time{})
	must(t, follower.Process.Kill())
	must(t, connection.Set(t.Context(), "trip", "unseen", 0).Err())
	inHole := time.Now()
	for range 400 { // more than a node keeps in memory
		must(t, connection.Set(t.Context(), "{trip}large", strings.Repeat("x", 256<<10), 0).Err())
	}
	time.Sleep(time.Until(inHole.Add(4 * time.Second))) // a rewind passes over a hole of a few seconds
	follower = holdfast.follow(t, c, dir)
	if said := holdfast.awaitHistory(t, dir, time.Now()); len(spansIn(said)) != 2 {
		t.Errorf("verify shows no hole: %s", said)
	}
	holdfast.fails(t, "has a hole there", "rewind", "--from", dir, "--to", inHole.Format(time.RFC3339Nano), "--out", t.TempDir())
	must(t, follower.Process.Kill())

	other := labtest.Start(t, lab.Options{Nodes: 1, Groups: 2, Direct: true, IDRetention: time.Hour})
	holdfast.fails(t, "is of another cluster", privileged(other, "backup", "--follow", "--out", dir)...)
	holdfast.fails(t, "is not a history", privileged(c, "backup", "--follow", "--out", filepath.Dir(dir))...)

	restarted := time.Now()
	abandoned := history.Dir(dir).CopyPath(1, history.Copy{After: 1 << 20}) + files.PartialSuffix
	must(t, os.WriteFile(abandoned, nil, 0o600))
	follower = holdfast.follow(t, c, dir, "--retention", "1s")
	eventually(t, func() error {
		copies, _ := os.ReadDir(history.Dir(dir).CopiesPath())
		if said := holdfast.awaitHistory(t, dir, restarted); spansIn(said)[0][0].Before(restarted) || strings.HasSuffix(copies[0].Name(), "-000000001.snapshot") {
			return fmt.Errorf("it has not been pruned: %s, with %v", said, copies)
		}
		return nil
	})

	if files.Check(abandoned) == nil {
		t.Error("the part of a copy that a crash had left is still there")
	}

	// A follower that wakes after another has pruned its next segment must end, as one does that finds that segment.
	must(t, follower.Process.Signal(syscall.SIGSTOP))
	holdfast.follow(t, c, dir, "--retention", "1s")
	holdfast.awaitHistory(t, dir, time.Now().Add(5*time.Second))
	defer time.AfterFunc(patience, func() { follower.Process.Kill() }).Stop()
	must(t, follower.Process.Signal(syscall.SIGCONT))
	if follower.Wait(); follower.ProcessState.ExitCode() != 1 {
		t.Errorf("the second of two followers ended with %v", follower.ProcessState)
	}
}
