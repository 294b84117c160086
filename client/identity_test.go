package client

import (
	"bufio"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tarrow/holdfast/internal/bubble"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/resp"
)

// member plays a node that says which cluster it is of, and gives every slot to an address.
type member struct {
	info   atomic.Pointer[string]
	owner  string
	writes atomic.Int64
}

func (m *member) of(id string) *member {
	info := "cluster_state:ok\r\n"
	if id != "" {
		info += "holdfast_cluster_id:" + id + "\r\n"
	}
	m.info.Store(&info)
	return m
}

func (m *member) serve(conn net.Conn) {
	defer conn.Close()
	for reader := bufio.NewReader(conn); ; {
		command, err := resp.ReadReply(reader)
		if err != nil {
			return
		}
		reply := resp.AppendError(nil, "ERR unknown command")
		switch words := command.Elements; {
		case words[0].Text == "ONCE":
			reply = resp.AppendInt(nil, m.writes.Add(1))
		case len(words) == 2 && strings.EqualFold(words[1].Text, "info"):
			reply = resp.AppendBulkString(nil, *m.info.Load())
		case len(words) == 2 && strings.EqualFold(words[1].Text, "slots") && m.owner != "":
			host, port, _ := net.SplitHostPort(m.owner)
			number, _ := strconv.Atoi(port)
			reply = resp.AppendValue(nil, []any{[]any{0, cluster.Slots - 1, []any{host, number, "id"}}})
		}
		conn.Write(reply)
	}
}

// following returns a client that has learnt of one node from a seed, which gives it every slot.
func following(t *testing.T, seed, learnt *member) *Client {
	seed.owner = accept(t, learnt.serve)
	client, _ := New(Options{Addrs: []string{accept(t, seed.serve)}, Timeout: time.Minute, AttemptTimeout: time.Minute})
	t.Cleanup(func() { client.Close() })
	for end := time.Now().Add(time.Minute); client.router.knowsOneNode(); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the client never learnt the slot map")
		}
	}
	return client
}

// writeUnhedged makes a write that is too large for a second attempt beside the first.
func writeUnhedged(t *testing.T, client *Client) {
	t.Helper()
	if err := client.Write(t.Context(), "APPEND", "k", make([]byte, maxHedgedBytes)).Err(); err != nil {
		t.Fatal(err)
	}
}

func TestALearntAddressIsUsedOnlyWhileItServesTheSameCluster(t *testing.T) {
	for name, test := range map[string]struct {
		seed, learnt string
		used         bool
	}{
		"the same cluster":               {"0000000a", "0000000a", true},
		"another cluster":                {"0000000a", "0000000b", false},
		"a node of no cluster yet":       {"0000000a", noClusterID, false},
		"a release that does not say":    {"0000000a", "", true},
		"a seed that does not say":       {"", "0000000a", true},
		"a seed that has yet to know it": {noClusterID, "0000000a", true},
	} {
		t.Run(name, func(t *testing.T) {
			seed, learnt := new(member).of(test.seed), new(member).of(test.learnt)
			writeUnhedged(t, following(t, seed, learnt))
			if used := learnt.writes.Load() == 1; used != test.used || seed.writes.Load()+learnt.writes.Load() != 1 {
				t.Errorf("the seed got %d writes, and the learnt address %d", seed.writes.Load(), learnt.writes.Load())
			}
		})
	}
}

func TestTheClientFollowsItsSeedsIntoARestoredCluster(t *testing.T) {
	seed, learnt := new(member).of("0000000a"), new(member).of("0000000b")
	client := following(t, seed, learnt)
	writeUnhedged(t, client)
	seed.of("0000000b")
	for end := time.Now().Add(time.Minute); learnt.writes.Load() == 0; time.Sleep(10 * time.Millisecond) {
		_ = client.router.refresh(t.Context()) // only the seed has a map
		if writeUnhedged(t, client); time.Now().After(end) {
			t.Fatal("the client still refuses the restored cluster's nodes")
		}
	}
}

func TestRequestIDsFollowAClockThatIsSetBack(t *testing.T) {
	write := []any{"INCR", "k"}
	newRequest(write, true)
	bubble.Test(t, func(t *testing.T) { // a bubble's clock begins in the past
		id := uuid.MustParse(newRequest(write, true).args[1].(string))
		if date := time.Unix(id.Time().UnixTime()); !date.Equal(time.Now()) || id.Version() != 7 || id.Variant() != uuid.RFC4122 {
			t.Errorf("at %v the ID is %s, which is dated %v", time.Now(), id, date)
		}
	})
}
