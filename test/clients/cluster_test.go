package clients

import (
	"context"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// patience ends a wait that would otherwise hang. It is no measure of speed.
const patience = 2 * time.Minute

// start gives each zone two nodes, so that a cluster client has some routing to do.
func start(t *testing.T, environment ...string) *lab.Cluster {
	return labtest.Start(t, lab.Options{Nodes: 6, Groups: 4, Direct: true, Env: environment})
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// need skips a test whose outside program is missing, unless HOLDFAST_FULL=1.
// probe is a command that succeeds if the program is there.
func need(t *testing.T, what string, probe ...string) {
	t.Helper()
	if exec.Command(probe[0], probe[1:]...).Run() == nil {
		return
	}
	if os.Getenv("HOLDFAST_FULL") == "1" {
		t.Fatalf("this test needs %s", what)
	}
	t.Skipf("this test needs %s", what)
}

const debianPython = "/usr/bin/python3"

func needRedisPy(t *testing.T) {
	need(t, "redis-py (Debian's python3-redis)", debianPython, "-c", "import redis.cluster")
}

func needIORedis(t *testing.T) {
	need(t, "Node and ioredis (run `npm ci` in examples/node)", "node", "-e", "require('../../examples/node/node_modules/ioredis')")
}

// program returns a command that finds the given nodes in its environment.
func program(t *testing.T, c *lab.Cluster, nodes []*lab.Node, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	var addresses []string
	for _, n := range nodes {
		addresses = append(addresses, n.Client)
	}
	command := exec.CommandContext(ctx, args[0], args[1:]...)
	command.Env = append(os.Environ(), "HOLDFAST_NODES="+strings.Join(addresses, ","), "HOLDFAST_PASSWORD="+c.Password)
	return command
}

// redisTool runs redis-cli or redis-benchmark against the first node.
func redisTool(t *testing.T, c *lab.Cluster, input, tool string, args ...string) string {
	t.Helper()
	need(t, tool+" (Debian's redis-tools)", tool, "--version")
	host, port, _ := net.SplitHostPort(c.Nodes()[0].Client)
	command := program(t, c, nil, append([]string{tool, "-h", host, "-p", port, "-a", c.Password}, args...)...)
	command.Stdin = strings.NewReader(input)
	return output(t, command)
}

func output(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	text, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command.Args[0], err, text)
	}
	return string(text)
}
