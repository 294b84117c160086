// Command fakeholdfast keeps just enough of Holdfast's contract to test the
// referee. It has no consensus: n0 holds the data, and the others forward to it.
// Run under the name "holdfast-BUG", it has that planted bug.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tarrow/holdfast/bench/referee/internal/resp"
)

var bug = strings.TrimPrefix(filepath.Base(os.Args[0]), "holdfast-")

type node struct{ name, zone, peer, client, http string }

type server struct {
	self     node
	nodes    []node
	groups   int
	password string
	store    *store   // on n0
	cache    sync.Map // for the stale-read bug
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	out, cluster, name := flags.String("out", "", ""), flags.String("cluster", "", ""), flags.String("name", "", "")
	data, key, password := flags.String("data", "", ""), flags.String("key-file", "", ""), flags.String("password-file", "", "")
	flags.Parse(os.Args[2:])
	switch os.Args[1] {
	case "keygen":
		must(0, os.WriteFile(*out, []byte("secret"), 0o600))
	case "init":
		load(*cluster, *name)
		if len(must(os.ReadDir(*data))) > 0 {
			log.Fatal("the directory holds data")
		}
		must(0, os.WriteFile(filepath.Join(*data, "log"), nil, 0o600))
	case "serve":
		s := load(*cluster, *name)
		must(os.Stat(*key))
		s.password = string(must(os.ReadFile(*password)))
		if s.self == s.nodes[0] {
			s.store = openStore(filepath.Join(*data, "log"))
			go s.listen(s.self.peer, true)
		}
		go s.listen(s.self.client, false)
		http.HandleFunc("GET /status", s.status)
		log.Fatal(http.ListenAndServe(s.self.http, nil))
	default:
		log.Fatal("unknown command")
	}
}

func load(path, name string) *server {
	text, s := string(must(os.ReadFile(path))), new(server)
	must(fmt.Sscanf(text, "groups = %d", &s.groups))
	table := regexp.MustCompile(`\[\[node]]\nname = "(.*)"\nzone = "(.*)"\npeer = "(.*)"\nclient = "(.*)"\nhttp = "(.*)"`)
	for _, m := range table.FindAllStringSubmatch(text, -1) {
		s.nodes = append(s.nodes, node{m[1], m[2], m[3], m[4], m[5]})
	}
	s.self = s.nodes[slices.IndexFunc(s.nodes, func(n node) bool { return n.name == name })]
	return s
}

func (s *server) status(w http.ResponseWriter, _ *http.Request) {
	role, voters, groups := "follower", []string{}, []any{}
	if s.store != nil {
		role = "leader"
	}
	for _, n := range s.nodes[:min(5, len(s.nodes))] {
		voters = append(voters, n.name)
	}
	for g := 0; g < s.groups && slices.Contains(voters, s.self.name); g++ {
		groups = append(groups, map[string]any{"id": g, "role": role, "leader": "n0", "term": 1, "voters": voters, "extra": true})
	}
	json.NewEncoder(w).Encode(map[string]any{"node": s.self.name, "groups": groups})
}

func (s *server) listen(addr string, trusted bool) {
	l := must(net.Listen("tcp4", addr))
	for {
		go s.serve(must(l.Accept()), trusted)
	}
}

func (s *server) serve(conn net.Conn, trusted bool) {
	defer conn.Close()
	up := upstream{addr: s.nodes[0].peer}
	defer up.close()
	for in := bufio.NewReader(conn); ; {
		v, err := resp.Read(in)
		if err != nil {
			return
		}
		var args []string
		for _, a := range v.([]any) {
			args = append(args, a.(string))
		}
		var reply any
		switch {
		case args[0] == "AUTH" && args[1] == s.password:
			trusted, reply = true, "OK"
		case !trusted:
			reply = resp.Error("NOAUTH who are you")
		case args[0] == "CLUSTER":
			reply = s.slots()
		case s.store != nil:
			reply = s.store.do(args)
		case bug == "stale-read" && args[0] == "GET":
			var hit bool
			if reply, hit = s.cache.Load(args[1]); !hit {
				reply = up.call(args)
				s.cache.Store(args[1], reply)
				time.AfterFunc(50*time.Millisecond, func() { s.cache.Delete(args[1]) })
			}
		default:
			reply = up.call(args)
		}
		conn.Write([]byte(encode(reply)))
	}
}

// slots spreads the groups over the nodes of this zone.
func (s *server) slots() (ranges []any) {
	local := slices.DeleteFunc(slices.Clone(s.nodes), func(n node) bool { return n.zone != s.self.zone })
	first := func(g int) int64 { return int64((g*resp.Slots + s.groups - 1) / s.groups) }
	for g := range s.groups {
		n := local[g%len(local)]
		host, port, _ := net.SplitHostPort(n.client)
		ranges = append(ranges, []any{first(g), first(g+1) - 1, []any{host, must(strconv.ParseInt(port, 10, 64)), n.name}})
	}
	return ranges
}

type upstream struct {
	addr string
	conn net.Conn
	in   *bufio.Reader
}

func (u *upstream) call(args []string) any {
	if u.conn == nil {
		conn, err := net.DialTimeout("tcp4", u.addr, 3*time.Second)
		if err != nil {
			return resp.Error("CLUSTERDOWN cannot reach n0")
		}
		u.conn, u.in = conn, bufio.NewReader(conn)
	}
	u.conn.SetDeadline(time.Now().Add(3 * time.Second))
	u.conn.Write(resp.AppendCommand(nil, args...))
	reply, err := resp.Read(u.in)
	if err != nil {
		u.close()
		return resp.Error("UNKNOWN lost n0")
	}
	return reply
}

func (u *upstream) close() {
	if u.conn != nil {
		u.conn.Close()
		u.conn = nil
	}
}

func encode(v any) string {
	switch v := v.(type) {
	case resp.Error:
		return fmt.Sprintf("-%s\r\n", v)
	case int64:
		return fmt.Sprintf(":%d\r\n", v)
	case string:
		return fmt.Sprintf("$%d\r\n%s\r\n", len(v), v)
	case []any:
		out := fmt.Sprintf("*%d\r\n", len(v))
		for _, item := range v {
			out += encode(item)
		}
		return out
	}
	return "$-1\r\n"
}
