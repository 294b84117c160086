package kv

import (
	"bufio"
	"cmp"
	"flag"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv/kvtest"
	"github.com/tarrow/holdfast/internal/resp"
)

// The gate's Redis lacks these commands. So their replies are compared with those that a newer server once gave to the same random commands:
//
//	go test ./internal/kv -run TestNewerCommands -valkey /path/to/valkey-server -redis /path/to/redis-server
//
// records them again. With -rounds, it compares so many times more and records nothing.
var (
	valkeyServer = flag.String("valkey", "", "a valkey-server of 9.1 or later")
	redisServer  = flag.String("redis", "", "a redis-server of 8.2 or later")
	newerRounds  = flag.Int("rounds", 1, "of TestNewerCommands")
)

type newerFamily struct {
	name      string
	server    *string
	steps     int
	templates []string
}

var newerWords = map[string][]string{
	"H": {"{t}h", "{t}h", "{t}g", "{t}s"}, "F": {"a", "b", "c", "", "fields"}, "V": {"1", "x", "", "2"},
	"TTL":    {"", "", "KEEPTTL", "PERSIST", "EXAT 8000000000", "PXAT 9000000000000", "PXAT 7000000000000", "EXAT 1", "EX 0"},
	"BADTTL": {"PX -1", "EX x", "EXAT 9223372036854775807"},
	"WHEN":   {"", "", "", "NX", "xx"}, "FWHEN": {"", "", "", "FNX", "fxx"},
	"G": {"g", "g", "h", "i"}, "ID": {"1", "2", "3-0", "4", "5", "6", "7", "x"}, "REF": {"", "KEEPREF", "DELREF", "ACKED", "acked"},
	"SORT": {"ASC", "DESC", "ASC COUNT 2", "DESC WITHDIST", "ASC WITHDIST WITHHASH"},
}

var newerFamilies = []newerFamily{
	{"fields", valkeyServer, 1500, []string{
		"HSETEX H WHEN FWHEN TTL FIELDS 1 F V", "HSETEX H TTL FWHEN FIELDS 2 F V F V", "HSETEX H FIELDS 2 F V F", "HSETEX H TTL NX XX FIELDS 1 F V",
		"HSETEX H BADTTL FIELDS 1 F V", "HGETEX H BADTTL FIELDS 1 F", "HGETEX H TTL FIELDS 2 F F", "HGETEX H TTL FIELDS 1 F", "HGETEX H FIELDS 2 F", "HGETDEL H FIELDS 2 F F", "HGETDEL H FIELDS 0 F", "HSET H F V",
		"HPEXPIRETIME H FIELDS 4 a b c fields", "HMGET H a b c fields", "HLEN H", "SET {t}s x", "TYPE H", "DEL H",
	}},
	{"strings", valkeyServer, 600, []string{
		"MSETEX 1 H V WHEN TTL", "MSETEX 2 H V H V TTL WHEN", "MSETEX 1 H V BADTTL", "MSETEX 2 H V H", "MSETEX 0 H V", "MSETEX x H V", "MSETEX 1 H V NX XX",
		"PEXPIRETIME H", "MGET {t}h {t}g {t}s", "DEL H", "HSET H F V",
	}},
	{"polygons", valkeyServer, 400, []string{
		"GEOADD {t}m POINT NAME POINT NAME", "GEOSEARCH {t}m BYPOLYGON 3 POINT POINT POINT SORT", "GEOSEARCH {t}m SORT BYPOLYGON 5 POINT POINT POINT POINT POINT",
		"GEOSEARCHSTORE {t}n {t}m BYPOLYGON 4 POINT POINT POINT POINT", "ZRANGE {t}n 0 -1", "GEOSEARCH {t}m BYPOLYGON V POINT POINT POINT",
		"GEOSEARCH {t}m FROMLONLAT POINT BYPOLYGON 3 POINT POINT POINT", "GEOSEARCH {t}none BYPOLYGON 3 POINT POINT POINT",
	}},
	{"streams", redisServer, 1500, []string{
		"XADD {t}x 0-* a b", "XADD {t}x ID a b", "XADD {t}x ID a b", "XGROUP CREATE {t}x G 0 MKSTREAM", "XREADGROUP GROUP G c COUNT 2 STREAMS {t}x >", "XREADGROUP GROUP G d STREAMS {t}x >",
		"XACKDEL {t}x G REF IDS 2 ID ID", "XACKDEL {t}x G IDS 1 ID REF", "XACKDEL {t}x G REF IDS 3 ID ID ID", "XACKDEL {t}x G REF IDS V ID", "XACKDEL {t}s G REF IDS 1 ID",
		"XPENDING {t}x G", "XRANGE {t}x - +", "XDEL {t}x ID", "SET {t}s x", "RESTART",
	}},
}

func (f newerFamily) draw(w *kvtest.Workload, place [3]float64) (words []string) {
	for _, word := range strings.Fields(w.Pick(f.templates)) {
		switch choices := newerWords[word]; {
		case word == "RESTART" && w.IntN(4) == 0:
			return []string{"DEL", "{t}x"}
		case word == "RESTART":
			return []string{"XLEN", "{t}x"}
		case word == "POINT":
			words = append(words, fmt.Sprintf("%.6f", place[0]+float64(place[2]*w.Float64())), fmt.Sprintf("%.6f", place[1]+float64(place[2]*w.Float64())))
		case word == "NAME":
			words = append(words, fmt.Sprint(w.IntN(30)))
		case word == "F" || word == "V":
			words = append(words, w.Pick(choices))
		case choices != nil:
			words = append(words, strings.Fields(w.Pick(choices))...)
		default:
			words = append(words, word)
		}
	}
	return words
}

// gist keeps only an error's first word, and rounds a distance to the metre.
func gist(r resp.Reply) string {
	if r.Kind == resp.Error {
		return strings.Fields(r.Text)[0]
	}
	if metres, err := strconv.ParseFloat(r.Text, 64); err == nil && strings.Contains(r.Text, ".") {
		return fmt.Sprint(math.Round(metres))
	}
	if len(r.Elements) == 0 {
		return format(r)
	}
	var parts []string
	for _, element := range r.Elements {
		parts = append(parts, gist(element))
	}
	return "[" + strings.Join(parts, " ") + "]"
}

func dialNewer(t *testing.T, program string) func([]string) resp.Reply {
	socket := filepath.Join(t.TempDir(), "s")
	server := exec.CommandContext(t.Context(), program, "--port", "0", "--unixsocket", socket, "--save", "")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() }) // the context has killed it
	conn, err := net.Dial("unix", socket)
	for tries := 0; err != nil && tries < 3000; tries++ {
		time.Sleep(10 * time.Millisecond)
		conn, err = net.Dial("unix", socket)
	}
	if err != nil {
		t.Fatal(err)
	}
	replies := bufio.NewReader(conn)
	ask := func(words []string) resp.Reply {
		_, errWrite := conn.Write(resp.AppendCommand(nil, words...))
		reply, err := resp.ReadReply(replies)
		if err = cmp.Or(errWrite, err); err != nil {
			t.Fatal(words, err)
		}
		return reply
	}
	ask([]string{"HELLO", "3"})
	return ask
}

func TestNewerCommandsAnswerAsTheirServersDo(t *testing.T) {
	for _, f := range newerFamilies {
		t.Run(f.name, func(t *testing.T) {
			path := filepath.Join("testdata", "newer-"+f.name+".txt")
			text, _ := os.ReadFile(path) // without it, every reply differs
			theirs, ask := strings.Split(string(text), "\n"), func([]string) resp.Reply { return resp.Reply{} }
			if *f.server != "" {
				theirs, ask = nil, dialNewer(t, *f.server)
			}
			g := newGroup(t)
			w, place, history := newWorkload(1, g), [3]float64{}, []string{}
			for step := range f.steps * *newerRounds {
				if step%100 == 0 {
					place = [][3]float64{{10, 59, 0.1}, {-74, -40, 3}, {100, -10, 20}, {-0.5, -0.5, 1}}[step/100%4]
					g.do("DEL", "{t}m")
					ask([]string{"DEL", "{t}m"})
				}
				words := f.draw(w, place)
				if *f.server != "" {
					theirs = append(theirs, gist(ask(words)))
				}
				ours := gist(decodeReply(t, (&connection{submit: g.submit}).do(words)))
				if history = append(history, fmt.Sprintf("%q => %s", words, ours)); step >= len(theirs) || ours != theirs[step] {
					t.Fatalf("after\n%s\nthe other server gave %s", strings.Join(history[max(0, step-12):], "\n"), slices.Concat(theirs, []string{""})[step])
				}
			}
			if g.checkInvariants(); *f.server != "" && *newerRounds == 1 {
				g.check(os.WriteFile(path, []byte(strings.Join(theirs, "\n")+"\n"), 0o644))
			}
		})
	}
}
