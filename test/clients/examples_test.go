package clients

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/client"
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// The companion is given one node, and must learn of the zone's other by itself.
func TestCompanionOutlivesItsOnlySeed(t *testing.T) {
	t.Parallel()
	c := start(t)
	seed, neighbour := c.Nodes()[0], c.Nodes()[3]
	companion, err := client.New(client.Options{Addrs: []string{seed.Client}, Password: c.Password})
	must(t, err)
	defer companion.Close()
	observer := redis.NewClient(&redis.Options{Addr: neighbour.Client, Password: c.Password, PoolSize: 1})
	defer observer.Close()

	var round int64
	write := func() {
		round++
		for key := range 16 {
			if got, err := companion.Write(t.Context(), "INCR", fmt.Sprint(key)).Int64(); err != nil || got != round {
				t.Fatalf("INCR gave %d, %v; want %d", got, err, round)
			}
		}
	}
	connections := func() int {
		count, err := strconv.Atoi(observer.InfoMap(t.Context(), "clients").Item("Clients", "connected_clients"))
		must(t, err)
		return count - 1 // the observer's own
	}
	for deadline := time.Now().Add(patience); connections() == 0; write() {
		if time.Now().After(deadline) {
			t.Fatalf("the companion never went to the other node, which has this map:\n%s", observer.ClusterNodes(t.Context()).Val())
		}
	}
	must(t, seed.Kill())
	write()
}

func TestGoExampleThroughALeaderCrash(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "example")
	output(t, exec.Command("go", "build", "-o", binary, "../../examples/go"))
	runThroughLeaderCrash(t, binary)
}

func TestPythonExampleThroughALeaderCrash(t *testing.T) {
	needRedisPy(t)
	runThroughLeaderCrash(t, debianPython, "../../examples/python/assign.py")
}

func TestNodeExampleThroughALeaderCrash(t *testing.T) {
	needIORedis(t)
	runThroughLeaderCrash(t, "node", "../../examples/node/assign.js")
}

// runThroughLeaderCrash kills the leader while the example is talking to it.
// The example counts its assignments with INCR, so its last line is right only
// if no write was lost or applied twice.
func runThroughLeaderCrash(t *testing.T, args ...string) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Direct: true})
	leader, _, err := c.Leader(t.Context(), 0)
	must(t, err)
	others := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *lab.Node) bool { return n == leader })

	example := program(t, c, append([]*lab.Node{leader}, others...), args...)
	stdout, err := example.StdoutPipe()
	must(t, err)
	example.Stderr = t.Output()
	must(t, example.Start())
	var lines []string
	for scanner := bufio.NewScanner(stdout); scanner.Scan(); {
		if lines = append(lines, scanner.Text()); len(lines) == 10 {
			must(t, leader.Kill())
		}
	}
	must(t, example.Wait())
	text := strings.Join(lines, "\n")
	if strings.Count(text, "goes to") != 60 || strings.Count(text, "must wait") != 40 || !strings.HasSuffix(text, "\n60 trips assigned to 60 drivers") {
		t.Errorf("the example printed\n%s", text)
	}
}

const lisbonPrints = `ana is nearest and hears of trip:1 but does not answer
her time runs out, and rui hears of trip:1
ana accepts, and gets the trip: false
rui accepts, and gets the trip: true
eva accepts trip:2 on the border, and gets it: true
ana accepts trip:2 on the border, and gets it: false
`

func TestDispatchExample(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Direct: true})
	if got := output(t, program(t, c, c.Nodes(), "go", "run", "../../examples/dispatch/lisbon")); got != lisbonPrints {
		t.Errorf("the example printed\n%s", got)
	}
}

func TestDispatchExampleWithUsersAndAlarms(t *testing.T) {
	t.Parallel()
	users, err := os.ReadFile("../../examples/dispatch/users.toml")
	must(t, err)
	path, hashes := filepath.Join(t.TempDir(), "users"), strings.NewReplacer("HASH OF THE OFFICE'S PASSWORD", fmt.Sprint(auth.HashOf("o")), "HASH OF THE PHONES' PASSWORD", fmt.Sprint(auth.HashOf("p")))
	const operator = "[[user]]\nname = 'default'\npasswords = []\nrights = ['read', 'write', 'operate']\n"
	must(t, os.WriteFile(path, []byte(operator+hashes.Replace(string(users))), 0o600))
	c := labtest.Start(t, lab.Options{Nodes: 3, Direct: true, Flags: []string{"--users-file", path}})
	settings, err := os.ReadFile(c.ClusterFile)
	must(t, err)
	must(t, os.WriteFile(c.ClusterFile, append([]byte("notify_keyspace_events = 'Ex'\n"), settings...), 0o600))
	for _, n := range c.Nodes() {
		node := redis.NewClient(&redis.Options{Addr: n.Client, Password: c.Password})
		defer node.Close()
		for began := time.Now(); node.ConfigGet(t.Context(), "notify*").Val()["notify-keyspace-events"] == ""; time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > patience {
				t.Fatal(n.Name, "has not reread the cluster file")
			}
		}
	}
	example := program(t, c, c.Nodes(), "go", "run", "../../examples/dispatch/lisbon")
	example.Env = append(example.Env, "OFFICE_PASSWORD=o", "PHONES_PASSWORD=p")
	if got := output(t, example); got != lisbonPrints {
		t.Errorf("the example printed\n%s", got)
	}
}
