package cluster

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"
)

func nodeText(number int, zone string) string {
	return fmt.Sprintf("[[node]]\nname = \"n%d\"\nzone = %q\npeer = \"10.0.0.%[1]d:7100\"\nclient = \"10.0.0.%[1]d:6379\"\nhttp = \"10.0.0.%[1]d:7200\"\n", number, zone)
}

var fiveNodes = "groups = 120\n" + nodeText(0, "a") + nodeText(1, "b") + nodeText(2, "c") + nodeText(3, "a") + nodeText(4, "b")

func edited(old, new string) string { return strings.Replace(fiveNodes, old, new, 1) }

func mustParse(t *testing.T, text string) *Config {
	t.Helper()
	c, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestDefaults(t *testing.T) {
	c := mustParse(t, fiveNodes)
	if c.Replicas != 5 || c.ElectionTimeout != 300*time.Millisecond || c.IDRetention != 10*time.Minute || !c.Relay {
		t.Errorf("the defaults are %+v", c)
	}
	if n, err := c.Named("n2"); err != nil || n.ID != 3 || n.Zone != "c" || n.HTTP != "10.0.0.2:7200" {
		t.Errorf("n2 is %+v, %v", n, err)
	}
}

func TestErrorsNameTheMistake(t *testing.T) {
	for _, test := range []struct{ text, want string }{
		{"", "groups is 0"},
		{edited("120", "16385"), "groups is 16385"},
		{edited("120", "twelve"), "line 1"},
		{edited("\"n3\"", "n3"), "line 21"},
		{"replicas = 8\n" + fiveNodes, "replicas is 8"},
		{"replicas = 7\n" + fiveNodes, "7 replicas need as many founding nodes"},
		{"election_timeout = \"1ms\"\n" + fiveNodes, "election_timeout is \"1ms\""},
		{"id_retention = \"soon\"\n" + fiveNodes, "id_retention is \"soon\""},
		{"replica = 3\n" + fiveNodes, "unknown setting"},
		{edited("n1", "n0"), "name n0 is used twice"},
		{edited("n1", "n 1"), "node 2 has name \"n 1\""},
		{edited("zone = \"c\"\n", ""), "zone \"\""},
		{edited("10.0.0.1:7100", "10.0.0.0:7100"), "UDP address 10.0.0.0:7100 is used twice"},
		{edited("10.0.0.1:7200", "10.0.0.1:6379"), "TCP address 10.0.0.1:6379 is used twice"},
		{edited("10.0.0.1:7100", "10.0.0.1"), "as host:port"},
		{edited("10.0.0.1:7100", "10.0.0.1:70000"), "as host:port"},
		{fiveNodes + nodeText(5, "c") + "added = true\n" + nodeText(6, "c"), "n6 follows an added node"},
	} {
		if _, err := Parse([]byte(test.text)); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("got %v, want an error with %q", err, test.want)
		}
	}
}

func TestWhatMayChangeWhileRunning(t *testing.T) {
	added := nodeText(5, "c") + "added = true\n"
	old := mustParse(t, fiveNodes+added)
	for _, test := range []struct {
		change, text string
		allowed      bool
	}{
		{"another added node", fiveNodes + added + nodeText(6, "a") + "added = true\n", true},
		{"a new address", edited("10.0.0.1:7100", "10.9.9.9:7100") + added, true},
		{"the relay switch", "relay = false\n" + fiveNodes + added, true},
		{"a new founder", fiveNodes + nodeText(5, "c"), false},
		{"a dropped node", fiveNodes, false},
		{"an added node's zone", fiveNodes + nodeText(5, "a") + "added = true\n", false},
		{"a founder's name", edited("n1", "m1") + added, false},
		{"the groups", edited("120", "121") + added, false},
		{"the timeout", "election_timeout = \"1s\"\n" + fiveNodes + added, false},
	} {
		if err := mustParse(t, test.text).Extends(old); (err == nil) != test.allowed {
			t.Errorf("%s: got %v, want allowed = %t", test.change, err, test.allowed)
		}
	}
}

// FuzzParse checks that whatever is accepted can be placed, and survives being
// written out and read back.
func FuzzParse(f *testing.F) {
	f.Add([]byte(fiveNodes))
	f.Add([]byte("replicas = 2\nrelay = false\nelection_timeout = \"1s\"\n" + fiveNodes + nodeText(5, "d") + "added = true\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := Parse(text)
		if err != nil {
			return
		}
		if again := mustParse(t, string(c.Marshal())); !reflect.DeepEqual(c, again) {
			t.Fatalf("%+v came back as %+v", c, again)
		}
		for g, members := range c.FirstPlacement() {
			if len(members.Voters) != c.Replicas {
				t.Fatalf("group %d has voters %v", g, members.Voters)
			}
		}
	})
}
