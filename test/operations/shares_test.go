package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/gateway/slowlog"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/requestid"
)

type sharedCluster struct {
	*lab.Cluster
	usersFile string
}

// startWithUsers takes each user's lines of the users file. All have the password "secret", and the default user has every right.
func startWithUsers(t *testing.T, o lab.Options, users map[string]string) sharedCluster {
	path, text := filepath.Join(t.TempDir(), "users"), "[[user]]\nname = 'default'\npasswords = []\nrights = ['read', 'write', 'scan', 'backup', 'operate']\n"
	for name, lines := range users {
		text += fmt.Sprintf("[[user]]\nname = %q\npasswords = [%q]\n%s\n", name, auth.HashOf("secret"), lines)
	}
	must(t, os.WriteFile(path, []byte(text), 0o600))
	o.Flags = append(o.Flags, "--users-file", path)
	return sharedCluster{labtest.Start(t, o), path}
}

func clientOf(t *testing.T, user string, n *lab.Node) *redis.Client {
	connection := redis.NewClient(&redis.Options{Addr: n.Client, Username: user, Password: "secret", ClientName: user + "-1"})
	t.Cleanup(func() { connection.Close() })
	return connection
}

func TestAFloodIsNamed(t *testing.T) {
	c := startWithUsers(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true}, map[string]string{"location": "rights = ['read', 'write']"})
	var flooding sync.WaitGroup
	t.Cleanup(flooding.Wait)
	location, ctx := clientOf(t, "location", c.Node("n1")), t.Context()
	for range 16 {
		flooding.Go(func() {
			for ctx.Err() == nil {
				batch := location.Pipeline()
				for i := range 500 {
					batch.Do(ctx, "GEOADD", "{oslo}places", 10+float64(time.Now().Nanosecond())/1e9, 59, i)
				}
				_, _ = batch.Exec(ctx) // only the load matters
			}
		})
	}
	run := func(args ...string) func() string {
		return func() string { output, _ := c.Run(ctx, privileged(c.Cluster, args...)...); return output }
	}
	awaitOutput(t, `user location sends more than a group can take`, run("doctor"))
	awaitOutput(t, `(?s)CAPPED/S\nlocation +\d+ +\d{3,} +\d{3,} +0\n.*LAST COMMAND\n\S+ +n1 +\d+ +location +location-1 +\d+ +geoadd`, run("status", "--clients"))
	for _, path := range []string{"/status", "/metrics", "/clients", "/slowlog"} {
		if body, _ := c.Node("n1").Get(ctx, path); strings.Contains(string(body), `"location"`) {
			t.Errorf("%s names a user without a password: %s", path, body)
		}
	}
}

func TestTheSlowLogShowsThatAWriteWaitedForALeader(t *testing.T) {
	t.Parallel()
	c := startWithUsers(t, lab.Options{Nodes: 3, Replicas: 3}, map[string]string{"dispatch": "rights = ['read', 'write']"})
	eventually(t, func() error {
		leader, _, err := c.Leader(t.Context(), 0)
		if err != nil {
			return err
		}
		origin, id := c.Nodes()[0], requestid.New()
		if origin == leader {
			origin = c.Nodes()[1]
		}
		dispatch := clientOf(t, "dispatch", origin)
		must(t, leader.Pause())
		err = dispatch.Do(t.Context(), "ONCE", id, "INCR", "n").Err()
		must(t, leader.Resume())
		output, _ := c.Run(t.Context(), privileged(c.Cluster, "slowlog", "--json")...)
		var entries []slowlog.Entry
		if err != nil || json.Unmarshal([]byte(output), &entries) != nil || len(entries) == 0 {
			return fmt.Errorf("the write gave %v, and the log is %s", err, output)
		}
		if e := entries[0]; e.Node != origin.Name || e.User != "dispatch" || e.RequestID != id || e.Forwarding < e.Took/2 || e.Queued+e.Forwarding+e.Committing != e.Took {
			return fmt.Errorf("the entry is %+v", e)
		}
		return nil
	})
	awaitOutput(t, `REQUEST ID +COMMAND\n\S+ +n\d +dispatch +0 .* "incr n"`, func() string { output, _ := c.Run(t.Context(), privileged(c.Cluster, "slowlog")...); return output })
}

func TestASubscriberHearsOnlyWhileItsACLAllows(t *testing.T) {
	t.Parallel()
	c, ctx := startWithUsers(t, lab.Options{Nodes: 3, Replicas: 3}, map[string]string{"app": "acl = '&news +@all'"}), t.Context()
	app, root := clientOf(t, "app", c.Node("n1")), redisClient(t, c.Cluster, c.Node("n1"))
	own, other := app.Subscribe(ctx, "news"), root.Subscribe(ctx, "private")
	for _, subscription := range []*redis.PubSub{own, other} {
		defer subscription.Close()
		_, err := subscription.Receive(ctx)
		must(t, err)
	}
	if channels, err := app.PubSubChannels(ctx, "*").Result(); fmt.Sprint(channels) != "[news]" {
		t.Errorf("the user finds the channels %v, %v", channels, err)
	}
	text, err := os.ReadFile(c.usersFile)
	must(t, err)
	must(t, os.WriteFile(c.usersFile, []byte(strings.Replace(string(text), "&news", "&olds", 1)), 0o600))
	awaitOutput(t, "NOPERM", func() string { return fmt.Sprint(app.Publish(ctx, "news", "before").Err()) })
	must(t, root.Publish(ctx, "news", "after").Err())
	for message, err := own.ReceiveMessage(ctx); err == nil; message, err = own.ReceiveMessage(ctx) {
		if message.Payload == "after" {
			t.Fatal("the subscriber still hears")
		}
	}
	for args, want := range map[string]string{"": "app: read, write; acl &olds \\+@all", "app PUBLISH olds x": "allowed", "app GET -k": "does not allow one of its keys"} {
		awaitOutput(t, want, func() string {
			output, _ := c.Run(ctx, append([]string{"check-users", c.usersFile}, strings.Fields(args)...)...)
			return output
		})
	}
}

func TestExpiriesAreHeardOnceTheClusterFileAsks(t *testing.T) {
	t.Parallel()
	const timers, life = 200, 300 * time.Millisecond
	c := startWithUsers(t, lab.Options{Groups: 4}, map[string]string{"app": "acl = '~offer:* &__keyevent@0__:expired +@all'"})
	ctx, root := t.Context(), plainClient(t, c.Cluster)
	text, err := os.ReadFile(c.ClusterFile)
	must(t, err)
	must(t, os.WriteFile(c.ClusterFile, append([]byte("notify_keyspace_events = 'Ex'\n"), text...), 0o600))
	for _, n := range c.Nodes() {
		awaitOutput(t, ":Ex]", func() string { return fmt.Sprint(redisClient(t, c.Cluster, n).ConfigGet(ctx, "notify*").Val()) })
	}
	subscription := clientOf(t, "app", c.Node("n3")).Subscribe(ctx, "__keyevent@0__:expired")
	defer subscription.Close()
	_, err = subscription.Receive(ctx)
	must(t, err)
	var setting sync.WaitGroup
	defer setting.Wait()
	var due sync.Map
	setting.Go(func() {
		for i := range timers {
			due.Store(fmt.Sprint("offer:", i), time.Now().Add(life))
			if err := errors.Join(root.Set(ctx, fmt.Sprint("offer:", i), "x", life).Err(), root.Set(ctx, fmt.Sprint("fare:", i), "x", life).Err()); err != nil {
				t.Error(err)
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	var lateness []time.Duration
	for range timers {
		message, err := subscription.ReceiveTimeout(ctx, patience)
		must(t, err)
		at, isDue := due.LoadAndDelete(message.(*redis.Message).Payload)
		if !isDue {
			t.Fatalf("%v came twice, or is another user's", message)
		}
		lateness = append(lateness, time.Since(at.(time.Time)))
	}
	slices.Sort(lateness)
	t.Logf("the first was %v late, the median %v, and the p99 %v", lateness[0], lateness[timers/2], lateness[timers*99/100])
}

func TestConfigSetChangesARunningNode(t *testing.T) {
	t.Parallel()
	c, ctx := labtest.Start(t, lab.Options{Nodes: 1, Replicas: 1, Flags: []string{"--log-level", "error"}}), t.Context()
	plain := plainClient(t, c)
	for name, value := range map[string]string{"snapshot-rate": "200", "scrub-rate": "3", "loglevel": "warn"} {
		must(t, plain.ConfigSet(ctx, name, value).Err())
		if err := plain.ConfigSet(ctx, name, "-1").Err(); err == nil || plain.ConfigGet(ctx, name).Val()[name] != value {
			t.Errorf("%s is %v, and a bad value gave %v", name, plain.ConfigGet(ctx, name).Val(), err)
		}
	}
	_ = plain.Do(ctx, "AUTH", "wrong").Err() // only its warning matters
	awaitOutput(t, "wrong password", c.Node("n0").LogTail)
}
