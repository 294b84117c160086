package operations

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/client"
	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/proxy"
)

// steadyTimeout keeps a busy test machine from causing an election by itself.
// Package link's tests show that a change of key delays no heartbeat.
const steadyTimeout = time.Second

func readText(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

func writeText(t *testing.T, path, text string) {
	t.Helper()
	must(t, os.WriteFile(path, []byte(text), 0o600))
}

// ownFiles is a copy of one file for each node, as separate machines would have.
type ownFiles struct {
	t   *testing.T
	dir string
}

// restartWithOwnFiles gives each node its own copy of a text, by a flag of serve.
func restartWithOwnFiles(t *testing.T, c *lab.Cluster, flag, text string) ownFiles {
	files := ownFiles{t, t.TempDir()}
	files.copyTo(c.Nodes(), text)
	for _, n := range c.Nodes() {
		must(t, n.Kill())
		n.ExtraFlags = []string{flag, filepath.Join(files.dir, n.Name)}
		must(t, n.Start())
	}
	must(t, c.WaitReady(t.Context()))
	return files
}

func (f ownFiles) copyTo(nodes []*lab.Node, text string) {
	for _, n := range nodes {
		writeText(f.t, filepath.Join(f.dir, n.Name), text)
	}
}

// startStrictLoad increments a counter on each of a few stock connections to each node. It
// never retries, so any error or broken connection fails the test.
func startStrictLoad(t *testing.T, nodes []*lab.Node, options redis.Options) (stop func()) {
	var stopping atomic.Bool
	var working, begun sync.WaitGroup
	var writes atomic.Int64
	targets := slices.Repeat(nodes, 3)
	for i, n := range targets {
		own := options
		own.Addr, own.MaxRetries, own.PoolSize = n.Client, -1, 1
		connection, key := redis.NewClient(&own), rand.Text()
		for cluster.Slot([]byte(key))*len(targets)/cluster.Slots != i { // keys that fell in one group would rightly be called hot
			key = rand.Text()
		}
		begun.Add(1)
		working.Go(func() {
			defer connection.Close()
			hasBegun := sync.OnceFunc(begun.Done)
			defer hasBegun()
			for want := int64(1); !stopping.Load(); want++ {
				if got, err := connection.Incr(context.Background(), key).Result(); err != nil || got != want {
					t.Errorf("INCR at %s gave %d, %v; want %d", n.Name, got, err, want)
					return
				}
				hasBegun()
				writes.Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	begun.Wait()
	stop = sync.OnceFunc(func() {
		stopping.Store(true)
		working.Wait()
		t.Logf("%d writes", writes.Load())
	})
	t.Cleanup(stop)
	return stop
}

// watchLeaders waits until every group is led. It returns a check that no leader or term has changed since.
func watchLeaders(t *testing.T, c *lab.Cluster, client *api.Client) (checkUnchanged func()) {
	leaders := func() (map[int]string, error) {
		found := map[int]string{}
		for _, g := range client.Survey(t.Context(), c.Config()).Groups {
			if !g.Led {
				return nil, fmt.Errorf("group %d has no leader", g.ID)
			}
			found[g.ID] = fmt.Sprint(g.Leader, " in term ", g.Term)
		}
		return found, nil
	}
	var before, after map[int]string
	eventually(t, func() (err error) { before, err = leaders(); return err })
	return func() {
		t.Helper()
		eventually(t, func() (err error) { after, err = leaders(); return err })
		if !maps.Equal(before, after) {
			t.Errorf("the leaders were %v, and are now %v", before, after)
		}
	}
}

// awaitFindings waits until the doctor says something that matches each pattern.
func awaitFindings(t *testing.T, c *lab.Cluster, patterns ...string) {
	t.Helper()
	eventually(t, func() error {
		output, _ := look(t, c, "doctor")
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(output) {
				return fmt.Errorf("the doctor does not say %q, but:\n%s", pattern, output)
			}
		}
		return nil
	})
}

func awaitLog(t *testing.T, n *lab.Node, want string) {
	t.Helper()
	eventually(t, func() error {
		if !strings.Contains(readText(t, n.LogFile), want) {
			return fmt.Errorf("%s has not logged %q", n.Name, want)
		}
		return nil
	})
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want an error with %q", err, want)
	}
}

func TestTheClusterKeyChangesUnderLoad(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 6, Groups: 4, ElectionTimeout: steadyTimeout})
	oldFile, running, off := readText(t, c.KeyFile), c.Nodes()[:4], c.Nodes()[4:]
	files := restartWithOwnFiles(t, c, "--key-file", oldFile)
	for _, n := range off {
		must(t, n.Stop())
	}
	_, err := c.Inject(t.Context(), lab.Fault{Kind: lab.Link, From: []string{"n0"}, To: []string{"n1"}, Both: true, Condition: proxy.Condition{Block: true}})
	must(t, err)
	awaitFindings(t, c, `n0 to n1 .*is cut`)
	checkLeaders := watchLeaders(t, c, api.NewClient("", nil))
	stopLoad := startStrictLoad(t, running, redis.Options{Password: c.Password})
	key := func(args ...string) error {
		_, err := look(t, c, slices.Concat([]string{"key", "--key-file", c.KeyFile, "--without=n4,n5", "--wait=1m"}, args)...)
		return err
	}

	_, err = look(t, c, "key", "add", "--key-file", c.KeyFile, "--wait=0")
	wantError(t, err, "no answer from n4, n5")
	wantError(t, key("use"), "begin one with `holdfast key add`")
	for _, round := range [][2]string{{"add", "use"}, {"use", "remove"}, {"remove", "check"}} {
		must(t, key(round[0]))
		files.copyTo(running[:1], readText(t, c.KeyFile))
		must(t, key("check", "--without=n1,n2,n3"))
		wantError(t, key(round[1], "--wait=0"), "not in force on n1, n2, n3")
		files.copyTo(running, readText(t, c.KeyFile))
	}
	must(t, key("check"))
	newFile := readText(t, c.KeyFile)
	if strings.Contains(newFile, strings.TrimSpace(oldFile)) {
		t.Error("the old key is still in the file")
	}

	files.copyTo(running[2:3], "current oops")
	files.copyTo(running[3:], strings.Repeat("ab", 32))
	awaitLog(t, running[2], "line 1 does not hold a key")
	awaitLog(t, running[3], "neither holds nor retires the key in use")
	must(t, off[0].Start())
	awaitFindings(t, c, `n4 has other cluster keys`, `n2 and n3 are ignoring a bad edit of the key file`)
	status, err := api.NewClient("", nil).Status(t.Context(), off[0].Node)
	must(t, err)
	for _, link := range status.Links {
		if link.Connected {
			t.Errorf("the old key still opens a link to node %d", link.Peer)
		}
	}
	checkLeaders()
	stopLoad()

	// n4 is given the newest file while it runs, and n5 before it starts. n0's has lost
	// the old key's digest, so its data directory must have followed the change.
	files.copyTo(c.Nodes(), newFile)
	must(t, running[0].Stop())
	files.copyTo(running[:1], strings.Split(newFile, "\n")[0])
	must(t, errors.Join(running[0].Start(), off[1].Start()))
	must(t, c.WaitReady(t.Context()))
}

// password is one that `holdfast passgen` made.
type password struct{ file, text, hash string }

func newPassword(t *testing.T, c *lab.Cluster) password {
	file := filepath.Join(t.TempDir(), "password")
	hash, err := c.Run(t.Context(), "passgen", "--out", file)
	must(t, err)
	return password{file, strings.TrimSpace(readText(t, file)), strings.TrimSpace(hash)}
}

func userEntry(name, rights string, passwords ...password) string {
	var hashes []string
	for _, p := range passwords {
		hashes = append(hashes, "'"+p.hash+"'")
	}
	return fmt.Sprintf("[[user]]\nname = '%s'\nrights = [%s]\npasswords = [%s]\n", name, rights, strings.Join(hashes, ", "))
}

// once sends one command on a new connection.
func once(t *testing.T, n *lab.Node, options redis.Options, args ...any) (string, error) {
	options.Addr, options.MaxRetries = n.Client, -1
	connection := redis.NewClient(&options)
	defer connection.Close()
	return connection.Do(t.Context(), args...).Text()
}

func TestUsersHaveOnlyTheirRights(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Direct: true})
	app, copier, ops := newPassword(t, c), newPassword(t, c), newPassword(t, c)
	restartWithOwnFiles(t, c, "--users-file", userEntry("app", "'read', 'write'", app)+userEntry("copier", "'backup'", copier)+userEntry("ops", "'operate'", ops))
	for user, file := range map[string]string{"default": c.PasswordFile, "app": app.file, "copier": copier.file, "ops": ops.file} {
		for entitled, command := range map[string][]string{"copier": {"backup", "--out", filepath.Join(t.TempDir(), "backup")}, "ops": {"users"}} {
			if _, err := look(t, c, append(command, "--user", user, "--password-file", file)...); user == entitled {
				must(t, err)
			} else {
				wantError(t, err, "user "+user+" lacks the right")
			}
		}
	}
	err := api.NewUserClient("app", app.text, nil).Take(t.Context(), c.Node("n0").Node, api.Step{Action: api.Remove, Node: "n1"})
	wantError(t, err, `user app lacks the right "operate"`)
	_, err = look(t, c, "move-leader", "0", "n1", "--user", "ops", "--password-file", ops.file)
	must(t, err)

	for _, protocol := range []int{2, 3} {
		for user, text := range map[string]string{"": c.Password, "app": app.text} {
			options := redis.Options{Username: user, Password: text, Protocol: protocol}
			if name, err := once(t, c.Node("n0"), options, "ACL", "WHOAMI"); name != cmp.Or(user, "default") {
				t.Errorf("user %q is told that it is %q, %v", user, name, err)
			}
			_, err = once(t, c.Node("n0"), options, "SCAN", 0)
			wantError(t, err, "NOPERM")
		}
		_, err = once(t, c.Node("n0"), redis.Options{Username: "ops", Password: ops.text, Protocol: protocol}, "GET", "k")
		wantError(t, err, "NOPERM")
	}
	companion, err := client.New(client.Options{Addrs: []string{c.Node("n0").Client}, Username: "app", Password: app.text})
	must(t, err)
	defer companion.Close()
	must(t, companion.Write(t.Context(), "SET", "k", "v").Err())
}

func TestAPasswordChangesUnderLoad(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 2, Direct: true, ElectionTimeout: steadyTimeout})
	before, after, ops := newPassword(t, c), newPassword(t, c), newPassword(t, c)
	usersFile := func(passwords ...password) string {
		return userEntry("app", "'read', 'write'", passwords...) + userEntry("ops", "'operate'", ops)
	}
	as := func(p password) redis.Options { return redis.Options{Username: "app", Password: p.text} }
	awaitUsage := func(p password, nodes, connections int) {
		t.Helper()
		eventually(t, func() error {
			output, err := look(t, c, "users", "--user", "ops", "--password-file", ops.file)
			if !regexp.MustCompile(fmt.Sprintf(`app +%s +%d +%d `, p.hash[:15], nodes, connections)).MatchString(output) {
				return fmt.Errorf("want %s on %d nodes with %d connections, but got %v:\n%s", p.hash, nodes, connections, err, output)
			}
			return nil
		})
	}
	files, n0 := restartWithOwnFiles(t, c, "--users-file", usersFile(before)), c.Node("n0")
	awaitSilentDoctor(t, c)
	checkLeaders := watchLeaders(t, c, api.NewClient("", nil))
	stopOldLoad := startStrictLoad(t, c.Nodes(), as(before))

	files.copyTo(c.Nodes()[:2], usersFile(before, after))
	files.copyTo(c.Nodes()[2:], "")
	awaitFindings(t, c, `n2 has other users or passwords`, `n2 is ignoring a bad edit of the users file`)
	awaitLog(t, c.Node("n2"), "it has no [[user]]")
	files.copyTo(c.Nodes(), usersFile(before, after))
	awaitUsage(after, 3, 0)
	stopNewLoad := startStrictLoad(t, c.Nodes(), as(after))
	stopOldLoad()

	forgotten, err := net.Dial("tcp", n0.Client)
	must(t, err)
	defer forgotten.Close()
	fmt.Fprintf(forgotten, "AUTH app %s\r\n", before.text)
	awaitUsage(before, 3, 1)
	files.copyTo(c.Nodes(), usersFile(after))
	forgotten.SetDeadline(time.Now().Add(patience))
	if replies, err := io.ReadAll(forgotten); err != nil || string(replies) != "+OK\r\n" {
		t.Errorf("a connection with the removed password got %q, %v; want it closed", replies, err)
	}
	_, err = once(t, n0, as(before), "PING")
	wantError(t, err, "WRONGPASS")
	awaitLog(t, n0, "last_user=app last_port=client")

	writeText(t, c.PasswordFile, "another")
	eventually(t, func() error { _, err := once(t, n0, redis.Options{Password: "another"}, "PING"); return err })
	_, err = api.NewClient(c.Password, nil).Backup(t.Context(), n0.Node, 0)
	wantError(t, err, "give the password")
	status, err := api.NewClient("", nil).Status(t.Context(), n0.Node)
	if must(t, err); status.Secrets.WrongPasswords[auth.HTTPPort] != 1 || status.Secrets.WrongPasswords[auth.ClientPort] == 0 {
		t.Errorf("the wrong passwords counted are %v", status.Secrets.WrongPasswords)
	}
	awaitSilentDoctor(t, c)
	checkLeaders()
	stopNewLoad()
}

func TestTheCertificateChangesUnderLoad(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Direct: true, ElectionTimeout: steadyTimeout})
	certificate, key := selfSigned(t)
	nextCertificate, nextKey := selfSigned(t)
	authority := filepath.Join(t.TempDir(), "authority")
	trustIn := func(certificates ...string) *tls.Config {
		var text string
		for _, path := range certificates {
			text += readText(t, path)
		}
		writeText(t, authority, text)
		trust, err := api.Trust(authority)
		must(t, err)
		return trust
	}
	either, onlyNew, onlyOld := trustIn(certificate, nextCertificate), trustIn(nextCertificate), trustIn(certificate)
	for _, n := range c.Nodes() {
		must(t, n.Kill())
		n.ExtraFlags = []string{"--tls-cert", certificate, "--tls-key", key, "--tls-ca", authority}
		must(t, n.Start())
	}
	eventually(t, func() error { _, err := look(t, c, "doctor", "--tls-ca", authority); return err })
	checkLeaders := watchLeaders(t, c, api.NewClient("", either))
	stopLoad := startStrictLoad(t, c.Nodes(), redis.Options{Password: c.Password, TLSConfig: either})
	// These connections are replaced all the time, so a moment with no good certificate would show.
	stopChurn := startStrictLoad(t, c.Nodes()[:1], redis.Options{Password: c.Password, TLSConfig: either, ConnMaxLifetime: 50 * time.Millisecond})

	writeText(t, certificate, readText(t, nextCertificate))
	awaitLog(t, c.Node("n0"), "private key does not match public key")
	writeText(t, key, readText(t, nextKey))
	trustIn(nextCertificate)
	for _, n := range c.Nodes() {
		awaitLog(t, n, "read the changed TLS certificate")
		awaitLog(t, n, "read the changed TLS authority")
		_, err := once(t, n, redis.Options{Password: c.Password, TLSConfig: onlyNew}, "PING")
		must(t, err)
		_, err = api.NewClient("", onlyOld).Status(t.Context(), n.Node)
		wantError(t, err, "certificate")
	}
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: onlyNew}}
	response, err := web.Get(fmt.Sprintf("https://%s/dashboard/view.json", c.Node("n0").HTTP))
	must(t, err)
	defer response.Body.Close()
	if view, err := io.ReadAll(response.Body); strings.Count(string(view), `"state":"ready"`) != 3 {
		t.Errorf("the dashboard does not trust the new authority: %s, %v", view, err)
	}
	checkLeaders()
	stopChurn()
	stopLoad()
}
