package gateway

import (
	"regexp"
	"strings"
	"testing"
	"time"
)

func TestTheSlowLogShowsEachKindOfCommand(t *testing.T) {
	c := serve(t, newBackend(), Options{}).dial()
	c.send("CONFIG GET slowlog*", "CONFIG SET slowlog-log-slower-than 0", "CLIENT SETNAME me").
		expect("[slowlog-log-slower-than 10000 slowlog-max-len 128]", "OK", "OK")
	for sent, shown := range map[string]string{
		"SET k " + strings.Repeat("v", 130): "set k " + strings.Repeat("v", 128) + "... (2 more bytes)",
		"MGET" + strings.Repeat(" k", 40):   "mget" + strings.Repeat(" k", 30) + " ... (10 more arguments)",
		"MULTI;INCR n;GET n;EXEC":           "exec incr n get n",
		"WATCH n;MULTI;INCR n;EXEC":         "exec incr n",
		"EVAL return(1) 1 k":                "eval return(1) 1 k",
	} {
		for command := range strings.SplitSeq(sent, ";") {
			c.send(command).next()
		}
		if got := c.send("SLOWLOG GET 1").next(); !regexp.MustCompile(`^\[\[\d+ \d{10} \d+ \[` + regexp.QuoteMeta(shown) + `\] \S+ me\]\]$`).MatchString(got) {
			t.Errorf("%s is shown as %s", sent, got)
		}
	}
	c.send("CONFIG SET slowlog-max-len 2", "SLOWLOG LEN", "SLOWLOG RESET", "CONFIG SET slowlog-log-slower-than -1", "GET none").expect("OK", "2", "OK", "OK", "nil")
	c.send("SLOWLOG GET -1", "SLOWLOG GET -2", "SLOWLOG GET x", "SLOWLOG NOSUCH", "CONFIG SET slowlog-max-len 1025", "CONFIG SET slowlog-max-len -1", "CONFIG SET slowlog-max-len x").
		expect("[]", "ERR count...", "ERR count...", "ERR unknown subcommand...", "ERR CONFIG SET failed...", "ERR CONFIG SET failed...", "ERR CONFIG SET failed...")
	c.send("MULTI", "CONFIG SET slowlog-max-len 7", "EXEC", "CONFIG GET slowlog-max-len").expect("OK", "ERR Command not allowed...", "EXECABORT...", "[slowlog-max-len 2]")
}

func TestTheSlowLogFollowsTheRights(t *testing.T) {
	s := serve(t, newBackend(), Options{Users: someUsers()})
	for user, replies := range map[string][]string{
		"app": {"OK", "0", "NOPERM...", "NOPERM...", "NOPERM..."}, "lister": {"OK", "0", "NOPERM...", "NOPERM...", "NOPERM..."},
		"ops": {"OK", "0", "NOPERM...", "OK", "OK"}, "root": {"OK", "0", "[]", "OK", "OK"},
	} {
		s.dial().send("AUTH "+user+" "+user+"!", "SLOWLOG LEN", "SLOWLOG GET", "SLOWLOG RESET", "CONFIG SET slowlog-max-len 5").expect(replies...)
	}
}

func TestTheSlowLogExplainsACommand(t *testing.T) {
	c, command := serve(t, newBackend(), Options{Users: someUsers()}).dial(), once(time.Now(), 1, "INCR k")
	c.send("AUTH root root!", "CONFIG SET slowlog-log-slower-than 0", command).expect("OK", "OK", "1")
	want := `command \[incr k\] addr \S+ name  user root request-id ` + strings.Fields(command)[1] + ` group \d attempts 0 total-us \d+ queued-us \d+ forwarding-us 0 committing-us 0\]\]$`
	if got := c.send("SLOWLOG EXPLAIN 1").next(); !regexp.MustCompile(want).MatchString(got) {
		t.Errorf("got %s", got)
	}
}
