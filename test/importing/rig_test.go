package importing

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

const sourcePassword = "pw"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("gave up waiting for", what)
		}
	}
}

func writeFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(path, content, 0o600))
	return path
}

func freePort(t *testing.T) string {
	port, release, err := lab.ReservePort()
	t.Cleanup(release)
	must(t, err)
	return fmt.Sprint(port)
}

type source struct {
	*redis.Client
	dir, port string
	flags     []string // they name a user who cannot write
	process   *exec.Cmd
}

func startSource(t *testing.T, flags ...string) source {
	return startSourceAt(t, t.TempDir(), freePort(t), flags...)
}

// restart kills the source, which comes back with what it last saved.
func (s source) restart(t *testing.T) source {
	_, _ = s.process.Process.Kill(), s.process.Wait()
	return startSourceAt(t, s.dir, s.port)
}

func startSourceAt(t *testing.T, dir, port string, flags ...string) source {
	flags = append(strings.Fields("--user reader on >secret ~* &__redis__:invalidate +@read +@connection +info +subscribe +cluster|slots +cluster|shards +function|list"), flags...)
	program, err := exec.LookPath(cmp.Or(os.Getenv("HOLDFAST_REDIS"), "redis-server"))
	if err != nil && os.Getenv("HOLDFAST_FULL") != "1" {
		t.Skip("this test needs redis-server")
	}
	must(t, err)
	s := source{dir: dir, port: port}
	server := exec.CommandContext(t.Context(), program, append([]string{
		"--bind", "127.0.0.1", "--port", s.port, "--dir", s.dir, "--save", "", "--requirepass", sourcePassword,
	}, flags...)...)
	must(t, server.Start())
	s.process = server
	address := "127.0.0.1:" + s.port
	s.Client = redis.NewClient(&redis.Options{Addr: address, Password: sourcePassword, Protocol: 2, ReadTimeout: time.Minute})
	t.Cleanup(func() { _, _ = s.Close(), server.Wait() }) // the context has killed it
	await(t, "the source", func() bool { return s.Ping(t.Context()).Err() == nil })
	s.flags = []string{"--from", address, "--from-user", "reader", "--from-password-file", writeFile(t, []byte("secret\r\n"))}
	return s
}

func (s source) save(t *testing.T) string {
	run(t, s, "SAVE")
	return filepath.Join(s.dir, "dump.rdb")
}

// run sends commands that are parted by semicolons or lines.
func run(t *testing.T, client redis.UniversalClient, script string) {
	t.Helper()
	for _, line := range strings.FieldsFunc(script, func(r rune) bool { return r == ';' || r == '\n' }) {
		var args []any
		for _, word := range strings.Fields(line) {
			args = append(args, word)
		}
		if err := client.Do(t.Context(), args...).Err(); err != nil {
			t.Fatalf("%.80s: %v", line, err)
		}
	}
}

type target struct {
	*redis.Client
	cluster *lab.Cluster
	state   string
}

func startCluster(t *testing.T) *lab.Cluster {
	return labtest.Start(t, lab.Options{Nodes: 3, Groups: 3, Replicas: 3, Direct: true, Flags: []string{"--allow-flushall"}})
}

func emptyTarget(t *testing.T, c *lab.Cluster) target {
	client := redis.NewClient(&redis.Options{Addr: c.Nodes()[0].Client, Password: c.Password, Protocol: 2, MaxRetries: 30})
	t.Cleanup(func() { _ = client.Close() })
	run(t, client, "FLUSHALL")
	return target{client, c, t.TempDir()}
}

// A job is a running import.
type job struct {
	*exec.Cmd
	log string
}

func (to target) start(t *testing.T, flags []string, more ...string) job {
	args := []string{"import", "--state", to.state, "--to-password-file", to.cluster.PasswordFile}
	for _, n := range to.cluster.Nodes() {
		args = append(args, "--to", n.Client)
	}
	return startJob(t, slices.Concat(args, flags, more)...)
}

func startJob(t *testing.T, args ...string) job {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	j := job{exec.CommandContext(t.Context(), labtest.Binary(t), args...), log.Name()}
	j.Stdout, j.Stderr = log, log
	must(t, j.Start())
	t.Cleanup(func() { t.Logf("the import printed:\n%.3000s", j.output()) })
	return j
}

func (j job) output() string {
	text, _ := os.ReadFile(j.log)
	return string(text)
}

func (j job) awaitFollowing(t *testing.T, times int) {
	t.Helper()
	await(t, "the copy", func() bool { return strings.Count(j.output(), "Following changes") >= times })
}

// ends waits for the import's end, and checks how it went and what it said.
func (j job) ends(t *testing.T, well bool, phrases ...string) {
	t.Helper()
	if err := j.Wait(); (err == nil) != well {
		t.Fatalf("the import ended with %v", err)
	}
	for _, phrase := range phrases {
		if !strings.Contains(j.output(), phrase) {
			t.Errorf("the import did not say %q", phrase)
		}
	}
}

// describe reads a key by other commands than the import uses.
func describe(t *testing.T, c *redis.Client, key string) string {
	ctx := t.Context()
	kind, err := c.Type(ctx, key).Result()
	must(t, err)
	var content any
	switch kind {
	case "string":
		content, err = c.Get(ctx, key).Result()
	case "list":
		content, err = c.LRange(ctx, key, 0, -1).Result()
	case "set":
		content, err = c.SMembersMap(ctx, key).Result()
	case "zset":
		content, err = c.ZRangeWithScores(ctx, key, 0, -1).Result()
	case "hash":
		content, err = c.HGetAll(ctx, key).Result()
	case "stream":
		info, err := c.XInfoStream(ctx, key).Result()
		must(t, err)
		parts := []any{c.Do(ctx, "XRANGE", key, "-", "+").Val(), info.LastGeneratedID, info.MaxDeletedEntryID, info.EntriesAdded}
		for _, g := range c.XInfoGroups(ctx, key).Val() {
			parts = append(parts, g.Name, g.Consumers, g.LastDeliveredID, g.EntriesRead)
			for _, p := range c.XPendingExt(ctx, &redis.XPendingExtArgs{Stream: key, Group: g.Name, Start: "-", End: "+", Count: 10000}).Val() {
				parts = append(parts, p.ID, p.Consumer, p.RetryCount, p.Idle.Round(time.Hour))
			}
		}
		content = parts
	}
	must(t, err)
	return fmt.Sprintln(kind, c.Do(ctx, "PEXPIRETIME", key).Val(), content)
}

func (to target) equals(t *testing.T, sources ...source) {
	t.Helper()
	count := 0
	for _, s := range sources {
		for _, key := range s.Keys(t.Context(), "*").Val() {
			count++
			if want, got := describe(t, s.Client, key), describe(t, to.Client, key); got != want {
				t.Errorf("%q is\n%.400s\nwant\n%.400s", key, got, want)
			}
		}
	}
	if got := len(to.Keys(t.Context(), "*").Val()); got != count || count == 0 {
		t.Errorf("the target has %d keys, and the source %d", got, count)
	}
}
