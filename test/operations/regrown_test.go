package operations

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// A group of three is drained to one voter, and filled again. The list of one voter is
// right after the first power cut and out of date after the rollback, and its disk
// looks the same both times. So only an operator can say that it is right.
func TestAShortListOfVotersCountsOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Groups: 1, Direct: true})
	kept, second, third := c.Node("n0"), c.Node("n1"), c.Node("n2")
	connection := redis.NewClient(&redis.Options{Addr: kept.Client, Password: c.Password, MaxRetries: -1, ReadTimeout: 5 * time.Second})
	defer connection.Close()
	set := func(value string) {
		eventually(t, func() error { return connection.Set(t.Context(), "k", value, 0).Err() })
	}
	expect := func(want string) {
		t.Helper()
		var got string
		eventually(t, func() (err error) {
			got, err = connection.Get(t.Context(), "k").Result()
			return err
		})
		if got != want {
			t.Fatalf("k is %q, though %q was acknowledged", got, want)
		}
	}
	awaitDoctor := func() {
		t.Helper()
		eventually(t, func() error {
			if output, err := look(t, c, "doctor"); !strings.Contains(output, "has only 1 of 3 voters, and too few seals") {
				return errors.Join(errors.New("doctor does not say what the group waits for: "+output), err)
			}
			return nil
		})
	}

	set("old")
	operate(t, c, "drain", second.Name, "--force")
	operate(t, c, "drain", third.Name, "--force")
	must(t, errors.Join(kept.PowerCut(), second.PowerCut(), third.PowerCut(), kept.Start(), second.Start(), third.Start()))
	awaitDoctor()
	must(t, kept.Kill())
	_, err := c.Run(t.Context(), append([]string{"vouch"}, kept.Flags()...)...)
	must(t, errors.Join(err, kept.Start()))
	expect("old")

	rollBack, err := kept.CopyDisk()
	must(t, err)
	operate(t, c, "add", second.Name)
	operate(t, c, "add", third.Name)
	set("new")
	must(t, errors.Join(second.Kill(), third.Kill(), rollBack(), kept.Start()))
	awaitDoctor()
	if value, err := connection.Get(t.Context(), "k").Result(); err == nil {
		t.Fatalf("the old disk answered %q alone", value)
	}
	must(t, errors.Join(second.Start(), third.Start()))
	expect("new")
}
