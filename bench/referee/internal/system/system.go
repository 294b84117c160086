// Package system holds the drivers of the stores that the referee can judge.
package system

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"

	"github.com/tarrow/holdfast/bench/referee/internal/fabric"
	"github.com/tarrow/holdfast/bench/referee/internal/history"
)

// System is a store. Its methods may be called concurrently after Setup.
type System interface {
	// Setup does whatever comes once, at the cluster's birth. dir is scratch space.
	Setup(nodes []*Node, groups int, dir string) error
	// Argv is the command that runs a node.
	Argv(n *Node, firstBoot bool) []string
	// Status asks a node about its groups, bypassing all network faults.
	Status(ctx context.Context, n *Node) ([]GroupStatus, error)
	// Routes is, for each group, the node where a client of n sends requests first.
	Routes(ctx context.Context, n *Node) ([]int, error)
	// Connect opens a connection that carries one request at a time.
	Connect(ctx context.Context, from *fabric.Host, n *Node) (Conn, error)
	// Multiplexed reports whether Conns share sockets, and so need no limit.
	Multiplexed() bool
	// Once reports whether a write sent again under its ID is applied at most once.
	Once() bool
	// String names the system and its settings.
	String() string
}

// Conn makes single attempts. It never retries.
type Conn interface {
	Do(ctx context.Context, r *Request) Reply
	// Recover waits until a connection that timed out is fit for another request.
	Recover(ctx context.Context) bool
	Close()
}

// Request is a get, put, assign or incr.
type Request struct {
	Kind    history.Kind
	ID      string    // of a write: a UUIDv7, the same in every attempt
	Keys    [2]string // only assign uses the second
	Expect  [2]string // of assign; "" means absent
	Value   string    // of put and assign
	Counter bool      // the key is written by incr
}

// Timeout is the Err of an attempt that got no answer in time.
const Timeout = "timeout"

// Reply is the result of one attempt.
type Reply struct {
	Outcome history.Outcome
	Value   string // of get; "" means absent
	N       int64  // the count, for a counter; 1 or 0, for assign

	Err      string // a short class of error, for counting
	Fatal    bool   // trying again is useless
	Broken   bool   // the connection is dead, or timed out
	Redirect *Node
}

// GroupStatus is one node's view of one group, as in Holdfast's /status.
type GroupStatus struct {
	ID      int      `json:"id"`
	Role    string   `json:"role"`
	Leader  string   `json:"leader"`
	Term    uint64   `json:"term"`
	Commit  uint64   `json:"commit"`
	Applied uint64   `json:"applied"`
	Voters  []string `json:"voters"`
}

// Node is one server.
type Node struct {
	Index                          int
	Name, Zone, Dir                string
	PeerAddr, ClientAddr, HTTPAddr string
	Host                           *fabric.Host
	http                           *http.Client
}

// NewNode gives a node its addresses on host.
func NewNode(index int, name, zone, dir string, host *fabric.Host) *Node {
	addr := func(port uint16) string { return netip.AddrPortFrom(host.IP, port).String() }
	dial := func(ctx context.Context, _, addr string) (net.Conn, error) { return host.Dial(ctx, addr) }
	return &Node{
		Index: index, Name: name, Zone: zone, Dir: dir, Host: host,
		PeerAddr: addr(17100), HTTPAddr: addr(17200), ClientAddr: addr(17300),
		http: &http.Client{Transport: &http.Transport{DialContext: dial}},
	}
}

func (n *Node) httpStatus(ctx context.Context) ([]GroupStatus, error) {
	req, err := http.NewRequestWithContext(ctx, "GET", "http://"+n.HTTPAddr+"/status", nil)
	if err != nil {
		return nil, err
	}
	res, err := n.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	if err != nil {
		return nil, err
	}
	if res.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("/status: %s", res.Status)
	}
	var status struct{ Groups []GroupStatus }
	err = json.Unmarshal(body, &status)
	return status.Groups, err
}

func singleGroup(groups int) error {
	if groups != 1 {
		return fmt.Errorf("this system has one group, and the workload wants %d", groups)
	}
	return nil
}
