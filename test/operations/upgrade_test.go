package operations

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/upgrade"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/mutant"
)

// program is the path of one build of holdfast.
type program string

func buildNextRelease(t *testing.T, more ...mutant.Edit) program {
	t.Helper()
	root, err := mutant.Root()
	must(t, err)
	path := filepath.Join(t.TempDir(), "holdfast")
	must(t, mutant.Build(t.Context(), root, append(mutant.NextRelease(), more...), "./cmd/holdfast", path))
	return program(path)
}

func (p program) run(t *testing.T, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, string(p), args...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("holdfast %s: %w: %s", args[0], errors.Join(err, ctx.Err()), output)
	}
	return string(output), err
}

// succeeds runs a command that must succeed, and returns its standard output and standard error.
func (p program) succeeds(t *testing.T, args ...string) (output, warnings string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var stdout, stderr strings.Builder
	command := exec.CommandContext(ctx, string(p), args...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		t.Fatalf("holdfast %s: %v: %s%s", args[0], errors.Join(err, ctx.Err()), &stdout, &stderr)
	}
	return stdout.String(), stderr.String()
}

// fails runs a command that must fail, and say why.
func (p program) fails(t *testing.T, why string, args ...string) {
	t.Helper()
	if output, err := p.run(t, args...); err == nil || !strings.Contains(output, why) {
		t.Fatalf("holdfast %s ended with %v, and said %q; want a failure that says %q", args[0], err, output, why)
	}
}

func (p program) nextWave(t *testing.T, c *lab.Cluster, flags ...string) (wave upgrade.Wave) {
	t.Helper()
	eventually(t, func() error {
		output, _ := p.succeeds(t, append([]string{"upgrade", "--json", "--cluster", c.ClusterFile}, flags...)...)
		wave = upgrade.Wave{}
		if must(t, json.Unmarshal([]byte(output), &wave)); !wave.Done && len(wave.Restart) == 0 {
			return fmt.Errorf("no node may restart: %v", wave.Waiting)
		}
		return nil
	})
	return wave
}

// restart has all the named nodes down at once.
func (p program) restart(t *testing.T, c *lab.Cluster, names ...string) {
	t.Helper()
	for _, name := range names {
		must(t, c.Node(name).Stop())
	}
	for _, name := range names {
		c.Node(name).Binary = string(p)
		must(t, c.Node(name).Start())
	}
}

// roll does as the program's upgrade command says, until every node runs that program.
func (p program) roll(t *testing.T, c *lab.Cluster) {
	t.Helper()
	for wave := p.nextWave(t, c); !wave.Done; wave = p.nextWave(t, c) {
		p.restart(t, c, wave.Restart...)
	}
}

func serveArguments(c *lab.Cluster, n *lab.Node) []string {
	return slices.Concat([]string{"serve", "--key-file", c.KeyFile, "--password-file", c.PasswordFile}, n.Flags())
}

func bump(t *testing.T, c *lab.Cluster) (int64, error) {
	return connect(t, c, lab.Zones[0]).Write(t.Context(), "BUMP", "bumped").Int64()
}

func TestAnUpgradeRollsBothWaysUntilItIsFinalized(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	old, next := program(labtest.Binary(t)), buildNextRelease(t)
	c := labtest.Start(t, lab.Options{Nodes: 10, Groups: 2, Direct: true})
	load := startCounters(t, c, lab.Zones...)

	first := next.nextWave(t, c)
	if len(first.Restart) != 2 {
		t.Errorf("two groups share no node, so two may restart together; the wave is %+v", first)
	}
	next.restart(t, c, first.Restart...)
	eventually(t, func() error { return c.WaitReady(t.Context()) })
	next.fails(t, "does not know level", privileged(c, "finalize")...)
	next.roll(t, c)
	if got, err := bump(t, c); err == nil || !strings.Contains(err.Error(), "finalize") {
		t.Errorf("before finalize, the new command gave %d, %v", got, err)
	}
	old.roll(t, c)
	next.roll(t, c)

	absent := c.Nodes()[0]
	must(t, absent.Stop())
	next.fails(t, "--without", privileged(c, "finalize")...)
	_, err := next.run(t, privileged(c, "finalize", "--without", absent.Name)...)
	must(t, err)
	if got, err := bump(t, c); got != 2 || err != nil {
		t.Errorf("after finalize, the new command gave %d, %v", got, err)
	}

	// The old program cannot return: not to a directory that missed finalize, an empty one, or a finalized one.
	absent.Binary = string(old)
	for range 2 {
		must(t, absent.Start())
		awaitRefusal(t, next, c, absent, "n1", noCommonLevel)
		if got, err := redisClient(t, c, absent).Get(t.Context(), "bumped").Result(); err == nil || !strings.HasPrefix(err.Error(), "CLUSTERDOWN") {
			t.Errorf("the old program answered %q, %v", got, err)
		}
		must(t, errors.Join(absent.Stop(), os.RemoveAll(absent.DataDir)))
	}
	absent.Binary = string(next)
	must(t, absent.Start())
	eventually(t, func() error {
		if wave := next.nextWave(t, c); !wave.Finalized {
			return fmt.Errorf("the node that missed finalize has not learned the level: %+v", wave)
		}
		return nil
	})
	must(t, absent.WaitReady(t.Context())) // an empty directory rises with its first replica
	must(t, absent.Stop())
	old.fails(t, "run a newer holdfast", serveArguments(c, absent)...)
	old.fails(t, "the only way back is a backup", "upgrade", "--cluster", c.ClusterFile)
	must(t, absent.Start())
	load.stop()
	next.awaitSilentDoctor(t, c)
}

func TestANewClusterBeginsAtTheNewestLevel(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, err := lab.Start(t.Context(), lab.Options{Binary: string(buildNextRelease(t)), Nodes: 3, Replicas: 3, Direct: true})
	must(t, err)
	defer c.Close()
	if got, err := bump(t, c); got != 2 || err != nil {
		t.Errorf("the new command gave %d, %v", got, err)
	}
}

func TestTheStateHashCatchesAChangeThatIsNotBehindALevel(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	const incr = `writes("incr", 2, increment(+%d))`
	old := program(labtest.Binary(t))
	faulty := buildNextRelease(t, mutant.Edit{File: "internal/kv/specs.go", Old: fmt.Sprintf(incr, 1), New: fmt.Sprintf(incr, 2)})
	c := labtest.Start(t, lab.Options{Direct: true})
	leader, _, err := c.Leader(t.Context(), 0)
	must(t, err)
	victim := faulty.nextWave(t, c).Restart[0]
	if victim == leader.Name {
		t.Fatal("the leader was to restart first")
	}
	faulty.restart(t, c, victim)

	count, through := int64(0), redisClient(t, c, leader)
	incrementUntil := func(done func() error) {
		eventually(t, func() error {
			got, err := through.Incr(t.Context(), "n").Result()
			if count++; got != count || err != nil {
				t.Fatalf("INCR gave %d, %v; want %d", got, err, count)
			}
			return done()
		})
	}
	began := time.Now()
	incrementUntil(func() error {
		if !strings.Contains(c.Node(victim).LogTail(), "replicas differ by their state hash") {
			return errors.New("the divergence has not been noticed")
		}
		return nil
	})
	t.Logf("noticed %v after the restart", time.Since(began))
	faulty.fails(t, "go back", "upgrade", "--cluster", c.ClusterFile)
	alone := regexp.MustCompile(`different data on its replicas.*(: ` + victim + ` against | against ` + victim + `( against |;))`)
	if output, err := old.run(t, "doctor", "--cluster", c.ClusterFile); err == nil || !alone.MatchString(output) {
		t.Fatalf("doctor ended with %v, and said %q; want a failure that puts %s on a side of its own", err, output, victim)
	}

	old.roll(t, c)
	operate(t, c, "keep", "0", leader.Name)
	quietSince := time.Now()
	incrementUntil(func() error {
		if time.Since(quietSince) < 4*time.Second {
			return errors.New("too few hashes have been compared")
		}
		return nil
	})
	operate(t, c, "move-leader", "0", victim)
	if got, err := redisClient(t, c, c.Node(victim)).Get(t.Context(), "n").Int64(); got != count || err != nil {
		t.Errorf("the rebuilt replica has %d, %v; want %d", got, err, count)
	}
}
