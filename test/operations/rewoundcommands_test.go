package operations

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// Some of these commands are half done at any moment, so each rewind has loans that a restore must settle, and so must restore-tags.
func TestCommandsAcrossGroupsComeBackWhole(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	const pairs = 16
	c, holdfast := labtest.Start(t, lab.Options{Nodes: 3, Groups: cities, Direct: true}), program(labtest.Binary(t))
	tagOf := func(city int) string { key := accountIn(city, 0); return key[1:strings.Index(key, "}")] }
	writer, dir := connect(t, c, "a"), t.TempDir()
	assign := func(pair, value int) error {
		return writer.Write(context.Background(), "MSET", accountIn(pair%2, pair), value, accountIn(2, pair), value).Err()
	}
	assigning, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for pair := range pairs {
		must(t, assign(pair, 0))
		clients.Go(func() {
			for value := 1; assigning.Err() == nil; value++ {
				if err := assign(pair, value); err != nil {
					t.Error(err)
					return
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	holdfast.follow(t, c, dir)
	moment := time.Now()
	holdfast.awaitHistory(t, dir, moment.Add(time.Second))
	stop()
	clients.Wait()

	read := func(c *lab.Cluster, home bool) (values []string) {
		connection := plainClient(t, c)
		for pair := range pairs {
			city := map[bool]int{true: pair % 2, false: 2}[home]
			eventually(t, func() error { // a restored key stays lent for a moment
				value, err := connection.Get(t.Context(), accountIn(city, pair)).Result()
				if err == nil {
					values = append(values, value)
				}
				return err
			})
		}
		return values
	}
	for _, later := range []time.Duration{0, 600 * time.Millisecond} {
		out := t.TempDir()
		holdfast.rewind(t, dir, moment.Add(later).Format(time.RFC3339Nano), out)
		restored := holdfast.restoreInto(t, 2, out)
		want := fmt.Sprint(read(restored, true))
		if got := fmt.Sprint(read(restored, false)); got != want {
			t.Errorf("a restored cluster has the trips %s and the drivers %s", want, got)
		}
		holdfast.succeeds(t, "restore-tags", "--apply", "--from", out, "--to", c.Node("n0").Client, "--to-password-file", c.PasswordFile, tagOf(2))
		if got := fmt.Sprint(read(c, false)); got != want {
			t.Errorf("the backup has the trips %s, and the drivers were put back as %s", want, got)
		}
	}
}
