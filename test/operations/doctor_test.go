package operations

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/proxy"
)

func linkFault(from, to string, condition proxy.Condition) lab.Fault {
	return lab.Fault{Kind: lab.Link, From: []string{from}, To: []string{to}, Condition: condition}
}

func nodeFault(kind lab.Kind, nodes ...string) lab.Fault { return lab.Fault{Kind: kind, Nodes: nodes} }

var lossyZones = linkFault("zone:a", "zone:b", proxy.Condition{Drop: 0.3})

// Zone a is n0 and n3, zone b is n1 and n4, and zone c is n2. Each pattern must
// match all that the doctor says, so a false finding fails too.
var complaints = []struct {
	name  string
	fault lab.Fault
	want  string
}{
	{"loss", lossyZones, `zone a to zone b loses [1-4]\d%; \d+ groups are routed through zone c`},
	{"loss everywhere", linkFault("all", "all", proxy.Condition{Drop: 0.3}), `every link loses [1-4]\d%.*`},
	{"one-way cut", linkFault("zone:b", "zone:a", proxy.Condition{Block: true}), `zone b to zone a is cut; \d+ groups are routed through zone c`},
	{"one link cut", linkFault("n0", "n1", proxy.Condition{Block: true}), `the link from n0 to n1 \(zone a to zone b\) is cut; \d+ groups are routed through .*`},
	{"deaf node", linkFault("all", "n3", proxy.Condition{Block: true}), `everything sent to n3 is cut.*`},
	{"mute node", linkFault("n3", "all", proxy.Condition{Block: true}), `everything sent by n3 is cut.*`},
	{"flapping", linkFault("zone:a", "zone:b", proxy.Condition{Block: true, Flap: 400 * time.Millisecond}), `zone a to zone b loses \d+%.*`},
	{"small MTU", linkFault("zone:a", "zone:b", proxy.Condition{Block: true, Over: 1300}), `zone a to zone b loses large packets but not small ones.*`},
	{"delay", linkFault("zone:a", "zone:b", proxy.Condition{Delay: 150 * time.Millisecond}), `zone a to zone b delays packets by 1\d\dms.*`},
	{"jitter", linkFault("all", "all", proxy.Condition{Jitter: 250 * time.Millisecond}), `every link delays packets by \d+ms.*`},
	{"kill", nodeFault(lab.Kill, "n3"), `n3 does not answer \(connection refused\).*`},
	{"wipe", nodeFault(lab.Wipe, "n3"), `n3 does not answer \(connection refused\).*`},
	{"pause", nodeFault(lab.Pause, "n3"), `n3 does not answer \(no answer in 1.5s\).*`},
	{"power cut in a zone", nodeFault(lab.PowerCut, "zone:b"), `all of zone b \(n1 and n4\) does not answer.*\n10 groups .* bare majority.*`},
	{"no majority", nodeFault(lab.Kill, "n0", "n1", "n2"), `10 groups .* have no leader and cannot serve; group 0: .+\nn0, n1 and n2 do not answer.*`},
	{"stalled disk", nodeFault(lab.Stall, "n3"), `n3 has a stalled disk.*`},
	{"full disk", nodeFault(lab.Full, "n3"), `n3 has a full disk.*`},
	{"wrong clock", lab.Fault{Kind: lab.Clock, Nodes: []string{"n3"}, Jump: -2 * time.Hour}, `n3 has a clock 2h0m0s behind the others.*`},
	{"blocked clients", lab.Fault{Kind: lab.Client, Nodes: []string{"n3"}, Condition: proxy.Condition{Block: true}}, `n3 does not answer on the client port.*`},
}

// TestDoctorNamesEachFault runs the doctor once for each fault, begun when the
// fault is five seconds old. It must be silent before and after.
func TestDoctorNamesEachFault(t *testing.T) {
	t.Parallel()
	for i, test := range complaints {
		t.Run(test.name, func(t *testing.T) {
			if i > 0 {
				labtest.FullOnly(t)
			}
			t.Parallel()
			c := labtest.Start(t, lab.Options{Groups: 10, Faulty: true, ClientProxy: true, ZoneDelay: time.Millisecond})
			startWrites(t, c)
			if output, err := look(t, c, "doctor"); err != nil || output != "" {
				t.Fatalf("of a healthy cluster, doctor said %q, %v", output, err)
			}
			injury, err := c.Inject(t.Context(), test.fault)
			must(t, err)
			time.Sleep(5 * time.Second)
			output, err := look(t, c, "doctor")
			if t.Log(output); err == nil || !regexp.MustCompile(`^`+test.want+`\n$`).MatchString(output) {
				t.Errorf("want a failing exit code and %s", test.want)
			}
			must(t, injury.Heal())
			awaitSilentDoctor(t, c)
		})
	}
}

// startLargeWrites sends about 10 Mbit/s of values to zone a, for every group.
func startLargeWrites(t *testing.T, c *lab.Cluster) {
	const writers = 20
	client, value := connect(t, c, "a"), strings.Repeat("x", 3000)
	for first := range writers {
		go func() {
			for i := first; lab.Sleep(t.Context(), 50*time.Millisecond); i += writers {
				client.Write(t.Context(), "SET", fmt.Sprint("large", i%100), value)
			}
		}()
	}
}

// Every line out of zone a is narrow, or the traffic would go round the full one.
var narrowZone = lab.Fault{Kind: lab.Link, From: []string{"zone:a"}, To: []string{"all"}, Condition: proxy.Condition{Line: 2}}

func TestDoctorTellsAFullLineFromALossyOne(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 10, ZoneDelay: time.Millisecond})
	startLargeWrites(t, c)
	for _, fault := range []lab.Fault{narrowZone, linkFault("zone:c", "zone:b", proxy.Condition{Drop: 0.3})} {
		_, err := c.Inject(t.Context(), fault)
		must(t, err)
	}
	time.Sleep(5 * time.Second)
	output, _ := look(t, c, "doctor", "--lines")
	t.Log(output)
	for _, want := range []string{
		`^zone a to zone b is full: packets queue for \d+ms`, `^zone c to zone b loses [1-4]\d%`,
		`^a +b +full +\d+% +\d+ms +[12]\.\d +(100|[5-9]\d)% `, `^c +b +lossy +[1-4]\d% `, `^b +a +ok `,
	} {
		if !regexp.MustCompile("(?m)" + want).MatchString(output) {
			t.Errorf("the doctor's output lacks %s", want)
		}
	}
}

// startWrites keeps every group busy, whatever becomes of the requests.
func startWrites(t *testing.T, c *lab.Cluster) {
	writer := connect(t, c, "b")
	go func() {
		for i := 0; lab.Sleep(t.Context(), 5*time.Millisecond); i++ {
			writer.Write(t.Context(), "INCR", counterKey(i%100))
		}
	}()
}

func TestDoctorSaysWhatARebootedMajorityWaitsFor(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 2, Direct: true})
	_, err := connect(t, c, "a").Write(t.Context(), "SET", "kept", "yes").Result()
	must(t, err)
	survivors := c.Nodes()[:3]
	for _, n := range c.Nodes() {
		must(t, n.Pause())
	}
	for _, n := range c.Nodes() {
		must(t, n.PowerCut())
	}
	for _, n := range survivors {
		must(t, n.Start())
	}
	eventually(t, func() error {
		if output, _ := look(t, c, "doctor"); !strings.Contains(output, "n0, n1 and n2 have replicas that are recovering") || !strings.Contains(output, "vouch") {
			return fmt.Errorf("doctor said %q", output)
		}
		return nil
	})

	// What follows is the runbook's way out.
	for _, n := range survivors {
		must(t, n.Stop())
		_, err := c.Run(t.Context(), append([]string{"vouch"}, n.Flags()...)...)
		must(t, err)
		must(t, n.Start())
	}
	must(t, c.WaitReady(t.Context()))
	if value, err := connect(t, c, "a").Read(t.Context(), "GET", "kept").Text(); value != "yes" {
		t.Errorf("got %q, %v", value, err)
	}
}

func TestHistoryAndStatusExplainALostLeader(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	lost, _, err := c.Leader(t.Context(), 0)
	must(t, err)
	must(t, lost.Kill())
	heir, _, err := c.Leader(t.Context(), 0)
	must(t, err)

	output, err := look(t, c, "history", "--json")
	must(t, err)
	warning, text, _ := strings.Cut(output, "\n")
	var events []api.Event
	must(t, json.Unmarshal([]byte(text), &events))
	i := slices.IndexFunc(events, func(e api.Event) bool { return e.Kind == "elected" && e.Leader == heir.Name && e.Previous == lost.Name })
	if i < 0 || events[i].Reason == "" || !strings.Contains(events[i].Evidence, lost.Name) || !strings.HasPrefix(warning, lost.Name+" does not answer") {
		t.Fatalf("%s took over from %s, but history says %s", heir.Name, lost.Name, output)
	}
	if !strings.Contains(heir.LogTail(), events[i].Evidence) {
		t.Errorf("%s did not log %q", heir.Name, events[i].Evidence)
	}

	output, err = look(t, c, "status")
	must(t, err)
	for _, row := range []string{lost.Name + ` +\w +unreachable +1 +0 +\d+ +connection refused`, `\n0 +` + heir.Name} {
		if !regexp.MustCompile(row).MatchString(output) {
			t.Errorf("status lacks %q:\n%s", row, output)
		}
	}
	page, err := heir.Get(t.Context(), "/status")
	must(t, err)
	if strings.Contains(string(page)+heir.LogTail(), c.Password) {
		t.Error("the password shows in the status or the log")
	}
}
