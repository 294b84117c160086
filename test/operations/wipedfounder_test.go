package operations

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// aloneFor is how long a wiped founder is watched before it is given any help.
const aloneFor = 6 * time.Second

func joinThird(t *testing.T, c *lab.Cluster) *lab.Node {
	n := newJoiner(t, c, "c", "n0")
	startAndAwait(t, n)
	return n
}

// withOneFounderLeft returns a cluster in which n3 and n4 have replaced n1 and n2.
func withOneFounderLeft(t *testing.T, third func(*testing.T, *lab.Cluster) *lab.Node) *lab.Cluster {
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	second := newJoiner(t, c, "b", "n0")
	setKey(t, c, "driver", "kept")
	startAndAwait(t, second)
	for old, fresh := range map[string]*lab.Node{"n1": second, "n2": third(t, c)} {
		operate(t, c, "replace", old, fresh.Name)
		must(t, c.Node(old).Kill())
		operate(t, c, "forget", old)
	}
	return c
}

func hasRebuilt(t *testing.T, n *lab.Node) error {
	s, err := statusOf(t, n)
	if err == nil && (len(s.Groups) == 0 || !s.Groups[0].Ready) {
		err = fmt.Errorf("%s has not rebuilt", n.Name)
	}
	return err
}

func expectRebuild(t *testing.T, c *lab.Cluster, n *lab.Node) {
	t.Helper()
	eventually(t, func() error { return hasRebuilt(t, n) })
	if driver, err := redisClient(t, c, n).Get(t.Context(), "driver").Result(); driver != "kept" {
		t.Fatalf("%s reads %q: %v", n.Name, driver, err)
	}
}

// n4 is the fourth node of the file, and has the fifth ID.
func TestAWipedFounderRebuildsFromANodeThatWasAppendedAfterAJoin(t *testing.T) {
	t.Parallel()
	c := withOneFounderLeft(t, func(t *testing.T, c *lab.Cluster) *lab.Node { return addNode(t, c, "c") })
	founder := c.Node("n0")
	must(t, founder.Wipe())
	must(t, founder.Start())
	expectRebuild(t, c, founder)
}

// The three founders hear each other, and by their file they are the whole group.
func TestWipedFoundersRebuildThoughTheyHearEachOther(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	setKey(t, c, "driver", "kept")
	startAndAwait(t, newJoiner(t, c, "a", "n0"))
	operate(t, c, "replace", "n1", addNode(t, c, "b").Name)
	operate(t, c, "replace", "n2", addNode(t, c, "c").Name)
	onNodes(t, c, (*lab.Node).Wipe, "n0", "n1", "n2")
	onNodes(t, c, (*lab.Node).Start, "n0", "n1", "n2")
	expectRebuild(t, c, c.Node("n0"))
}

// Its peers have both joined, so no node of its file runs.
func TestAWipedFounderRebuildsWithoutASeed(t *testing.T) {
	t.Parallel()
	c := withOneFounderLeft(t, joinThird)
	founder := c.Node("n0")
	must(t, founder.Wipe())
	must(t, founder.Start())
	time.Sleep(aloneFor)
	symptom := hasRebuilt(t, founder)

	const advice = "start this node again with the same flags, and --seed with the http address of a running node"
	eventually(t, func() error {
		if s, err := statusOf(t, founder); err != nil || len(s.Groups) == 0 || !strings.Contains(s.Groups[0].Waiting, advice) {
			return fmt.Errorf("%s does not ask for a seed: %+v, %v", founder.Name, s.Groups, err)
		}
		return nil
	})
	seed := seedThatDoctorNames(t, c)
	must(t, founder.Kill())
	founder.ExtraFlags = append(founder.ExtraFlags, "--seed", seed)
	must(t, founder.Start())
	expectRebuild(t, c, founder)
	knownbug.Expect(t, "U10", symptom)
}

func seedThatDoctorNames(t *testing.T, c *lab.Cluster) (seed string) {
	eventually(t, func() error {
		output, _ := c.Run(t.Context(), "doctor", "--seed", c.Node("n3").HTTP) // it fails, since it has findings
		found := regexp.MustCompile("n0 refuses .*such as `--seed (\\S+)`").FindStringSubmatch(output)
		if found == nil {
			return fmt.Errorf("doctor names no seed for n0:\n%s", output)
		}
		seed = found[1]
		return nil
	})
	return seed
}

// The founders make a new cluster under the old key, while n3 and n4 are left running and still list n0 as a voter.
func TestAWipedFounderDoesNotServeAnEarlierClusterThatItsFileLacks(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := withOneFounderLeft(t, joinThird)
	onNodes(t, c, (*lab.Node).Kill, "n3", "n4")
	onNodes(t, c, (*lab.Node).Wipe, "n0", "n1", "n2")
	onNodes(t, c, func(n *lab.Node) error {
		must(t, n.PowerCut())
		_, err := c.Run(t.Context(), append([]string{"init"}, n.Flags()...)...)
		return err
	}, "n0", "n1", "n2")
	onNodes(t, c, (*lab.Node).Start, "n0", "n1", "n2")
	founder := c.Node("n0")
	client := redisClient(t, c, founder)
	eventually(t, func() error { return client.Set(t.Context(), "driver", "new", 0).Err() })

	onNodes(t, c, (*lab.Node).Kill, "n1", "n2")
	must(t, founder.Wipe())
	onNodes(t, c, (*lab.Node).Start, "n3", "n4", "n0")
	refusals := 0
	for began := time.Now(); time.Since(began) < 2*aloneFor; time.Sleep(100 * time.Millisecond) {
		driver, err := client.Do(t.Context(), "GETSET", "driver", "newer").Text()
		switch {
		case redis.HasErrorPrefix(err, "CLUSTERDOWN"), redis.HasErrorPrefix(err, "TRYAGAIN"):
			refusals++
		case refusals == 0 && errors.Is(err, syscall.ECONNREFUSED): // it has yet to listen
		default:
			t.Fatalf("n0 must refuse a write while its cluster has no majority, and answered %q, %v", driver, err)
		}
	}
	if refusals == 0 {
		t.Error("n0 never answered")
	}
}
