package script

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// echoHost answers each command with its last argument.
type echoHost struct{ spent, limit int }

func (h *echoHost) Charge(work int) bool {
	h.spent += work
	return h.spent <= h.limit
}

func (h *echoHost) Call(args [][]byte) []byte { return resp.AppendBulk(nil, args[len(args)-1]) }

func (h *echoHost) Permits([]byte) (exists, permitted bool) { return true, true }

// run compiles a source afresh and runs it. Its outcome is the reply, or the error.
func run(source string, limit int) (outcome string, spent int) {
	return runAt(level.Newest, source, limit)
}

func runAt(at level.Level, source string, limit int) (outcome string, spent int) {
	s := compile([]byte(source), at)
	if s.Err != nil {
		return "-" + s.Err.Error(), s.Price
	}
	host := &echoHost{spent: s.Price, limit: limit}
	reply, err := s.Run(host, Input{Keys: [][]byte{[]byte("k")}, Arguments: [][]byte{[]byte("1")}}, nil)
	if err != nil {
		return "-" + err.Error(), host.spent
	}
	return string(reply), host.spent
}

type hostileScript struct{ name, source string }

// linesOf returns the scripts of a file that has one on each line.
func linesOf(t testing.TB, path string) (lines []string) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "--") {
			lines = append(lines, line)
		}
	}
	return lines
}

func hostileScripts(t testing.TB) (scripts []hostileScript) {
	for _, line := range linesOf(t, "testdata/hostile.lua") {
		scripts = append(scripts, hostileScript{line, "local big, twin = ('x'):rep(2 ^ 20), ('x'):rep(2 ^ 20) " + line})
	}
	// These are hard to compile. Each repeats a part as often as fits, and again only as often as may be accepted.
	for _, parts := range [][3]string{
		{"return ", "(", ""}, {"return ", "{", ""}, {"return ", "- ", "x"}, {"return ", "not ", "x"}, {"", "do ", ""}, {"return x", "+1", ""},
		{"return x", "..x", ""}, {"return x", "^x", ""}, {"return x", ".a", ""}, {"return x", "()", ""}, {"return x", " and x", ""},
		{"if x then ", "elseif x then ", "end x()"}, {"x={", "%d,", "}"}, {"x={", "a%d=1,", "}"}, {"x={", "5e-324,", "}"}, {"", "x=1 ", ""},
		{"", "x=function()end ", ""}, {"", "x" + strings.Repeat("(1+", 150) + "x" + strings.Repeat(")", 150) + " ", ""},
		{"", "x(x" + strings.Repeat("+1", 480) + ") ", ""}, {"local a", ",a", " x()"}, {"x", ",x", "=1"}, {"x(1", ",1", ")"}, {"x=[[", "]=", "]]"},
		{"", "for a in x do break end ", ""}, {"", ";", "x()"},
	} {
		for _, size := range []int{MaxSource - 100, MaxSource / 16} {
			var source strings.Builder
			source.WriteString(parts[0])
			for i := 0; source.Len()+len(parts[1])+10 < size; i++ {
				source.WriteString(strings.Replace(parts[1], "%d", fmt.Sprint(i), 1))
			}
			scripts = append(scripts, hostileScript{fmt.Sprintf("%d bytes of %.20s", size, parts[1]), source.String() + parts[2]})
		}
	}
	const deep = MaxSource/2 - 10
	return append(scripts,
		hostileScript{"parentheses", "x=" + strings.Repeat("(", deep) + "1" + strings.Repeat(")", deep)},
		hostileScript{"constructors", "x=" + strings.Repeat("{", deep) + strings.Repeat("}", deep)},
		hostileScript{"functions", strings.Repeat("return function() ", deep/12) + strings.Repeat("end ", deep/12)},
	)
}

func allocated() int {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.TotalAlloc)
}

// A script that could take time without paying for it would not end here, and BenchmarkHostile has the rates.
func TestHostileScriptsAreStoppedWithinTheirPrice(t *testing.T) {
	for _, s := range hostileScripts(t) {
		before := allocated()
		outcome, spent := run(s.source, work.Max/2)
		bytes := allocated() - before
		if !strings.HasPrefix(outcome, "-") || strings.Contains(outcome, "report it as a bug") {
			t.Errorf("%s\ngave %.100q", s.name, outcome)
		}
		// This counts garbage too, of which a slice that grows leaves several times its size.
		if bytes > 4<<20+3*min(spent, work.Max/2) {
			t.Errorf("%s\nallocated %d bytes for a price of %d", s.name, bytes, spent)
		}
	}
}

// BenchmarkHostile checks the prices: a unit should take no more than a nanosecond or two.
func BenchmarkHostile(b *testing.B) {
	for _, s := range hostileScripts(b) {
		b.Run(s.name[:min(len(s.name), 90)], func(b *testing.B) {
			total := 0
			for b.Loop() {
				_, spent := run(s.source, work.Max)
				total += min(spent, work.Max)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(total), "ns/unit")
		})
	}
}
