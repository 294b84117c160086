package system

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"

	"github.com/tarrow/holdfast/bench/referee/internal/history"
)

const assignScript = `
for i = 1, 2 do
  if (redis.call('GET', KEYS[i]) or '') ~= ARGV[i] then return 0 end
end
redis.call('MSET', KEYS[1], ARGV[3], KEYS[2], ARGV[3])
return 1`

// Redis is the negative control: n0 is the primary, the other nodes are
// asynchronous replicas that answer reads, and nothing is kept on disk.
type Redis struct {
	Bin        string
	LocalReads bool // start in the client's zone, not at the primary

	respDriver
}

func (r *Redis) String() string { return fmt.Sprintf("redis(local-reads=%t)", r.LocalReads) }

func (r *Redis) Once() bool { return false }

func (r *Redis) Setup(nodes []*Node, groups int, _ string) error {
	r.respDriver = respDriver{nodes: nodes, password: rand.Text(), command: func(q *Request) []string {
		if q.Kind == history.Assign {
			return []string{"EVAL", assignScript, "2", q.Keys[0], q.Keys[1], q.Expect[0], q.Expect[1], q.Value}
		}
		return plainCommand(q)
	}}
	return singleGroup(groups)
}

func (r *Redis) Argv(n *Node, _ bool) []string {
	ip, port, _ := net.SplitHostPort(n.ClientAddr)
	argv := []string{r.Bin, "--bind", ip, "--port", port, "--dir", n.Dir, "--save", "",
		"--requirepass", r.password, "--masterauth", r.password, "--repl-diskless-sync-delay", "0"}
	if n.Index > 0 {
		argv = append(argv, "--replicaof", r.nodes[0].Host.IP.String(), port)
	}
	return argv
}

func (r *Redis) Status(ctx context.Context, n *Node) ([]GroupStatus, error) {
	role, err := r.ask(ctx, n, "ROLE")
	if err != nil {
		return nil, err
	}
	st := GroupStatus{Role: "recovering", Term: 1}
	if role[0] == "master" {
		st.Role, st.Leader = "leader", n.Name
	} else if len(role) > 3 && role[3] == "connected" {
		st.Role, st.Leader = "follower", r.nodes[0].Name
	}
	for _, n := range r.nodes {
		st.Voters = append(st.Voters, n.Name)
	}
	return []GroupStatus{st}, nil
}

func (r *Redis) Routes(_ context.Context, n *Node) ([]int, error) {
	if r.LocalReads {
		return []int{n.Index}, nil
	}
	return []int{0}, nil
}
