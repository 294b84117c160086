package kv

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/level"
)

// slowly runs a transaction whose Run and Return each come some milliseconds late. The lender restarts before the Return.
func (c *cities) slowly(beforeRun, beforeReturn int64, commands string) {
	d, run := c.lend(strings.Fields("INCR {a} ; " + commands)...)
	c.pass(beforeRun)
	_, outcome := ReadRun(c.send(run))
	c.pass(beforeReturn)
	c.b.settle()
	notify := c.b.machine.notify
	c.b.open(c.b.snapshot())
	c.b.machine.SetNotify(notify)
	c.giveBack(d, outcome)
}

func (g *group) notifyAll() {
	events, _ := cluster.ParseEvents("EA")
	g.machine.SetNotify(events)
}

// H1105. The last case gives a TTL that equals the time left.
func TestALentKeysTTLCountsFromTheLend(t *testing.T) {
	for commands, left := range map[string]string{"SET {b} v PX 5000": "2000", "PEXPIRE {b} 3500": "500", "SET {b} v PX 2999": "-2", "PEXPIRE {b} 4000": "1000"} {
		c := newCities(t)
		c.want("OK", "SET", "{b}", "1", "PX", "4000")
		c.slowly(1000, 2000, commands)
		c.b.want(left, "PTTL", "{b}")
	}
}

// H1120. Each command makes {b} last until 5,000 ms after the Lend at least, by what it finds at the Run.
func TestATTLThatDependsOnTheRunNeverEndsEarly(t *testing.T) {
	for _, command := range []string{
		"EVAL redis.call('pexpire',KEYS[2],redis.call('pttl',KEYS[1])) 2 {a}lease {b}",
		"EVAL (function(t)redis.call('pexpire',KEYS[1],ARGV[1]-t[1]*1000-math.floor(t[2]/1000))end)(redis.call('time')) 1 {b} DATE",
		"PEXPIREAT {b} DATE ; PEXPIRE {b} 4001 gt",
		"PEXPIRE {b} 4001 ; PEXPIREAT {b} DATE gt",
	} {
		c := newCities(t)
		c.want("OK", "SET", "{a}lease", "1", "PX", "5000")
		c.want("OK", "SET", "{b}", "1")
		c.slowly(1000, 0, strings.ReplaceAll(command, "DATE", strconv.FormatInt(c.a.now+5000, 10)))
		if left, _ := strconv.Atoi(c.b.do("PTTL", "{b}")); left < 4000 {
			t.Errorf("%s left %d ms of 4000", command, left)
		}
	}
}

// H1105.
func TestAScriptsTTLRunsWhileItsKeyIsLent(t *testing.T) {
	c := newCities(t)
	c.slowly(0, 2000, "EVAL redis.call('set',KEYS[1],1,'px',5000) 1 {b}")
	left, _ := strconv.Atoi(c.b.do("PTTL", "{b}"))
	var symptom error
	if left < 3000 {
		t.Fatalf("only %d ms are left", left)
	} else if left > 3000 {
		symptom = knownbug.UpTo(5000, left, fmt.Errorf("%d ms of 5000 are left after 2000", left))
	}
	knownbug.Expect(t, "H1105", symptom)
}

func TestALoanOfTheSixthLevelEndsAtTheSeventh(t *testing.T) {
	c := newCitiesAt(t, level.Sixth)
	d, run := c.lend("INCR", "{a}", ";", "SET", "{b}", "v", "PX", "5000")
	_, outcome := ReadRun(c.send(run))
	c.pass(1000)
	c.b.check(c.b.machine.Raise(level.Seventh))
	c.giveBack(d, outcome)
	c.b.want("5000", "PTTL", "{b}")

	c.slowly(1000, 1000, "PEXPIRE {b} 9000") // its home is still at the sixth, and so does not say that the TTL is a constant
	c.b.want("9000", "PTTL", "{b}")
}

// H1106. No sweep runs after the loan begins, or after it ends.
func TestALentKeysExpiryIsToldAtOnce(t *testing.T) {
	c := newCities(t)
	c.want("OK", "MSET", "{b}1", "v", "{b}2", "v")
	c.want("[1, 1]", "PEXPIRE", "{b}1", "100", ";", "PEXPIRE", "{b}2", "300")
	c.b.notifyAll()
	c.pass(200)
	d, _ := c.lend("MGET", "{a}", "{b}1", "{b}2")
	c.b.wantEvents("expired {b}1")
	c.pass(200)
	c.giveBack(d, Outcome{})
	c.b.wantEvents("expired {b}2")
	c.b.want("0", "DBSIZE")
}

// H1107.
func TestALentKeyThatCameAndWentIsNoticed(t *testing.T) {
	for commands, events := range map[string][]string{
		"SET {b} v ; DEL {b}": {"set {b}", "del {b}"}, "SET {b} v PX 50": {"set {b}", "expire {b}", "expired {b}"}, "DEL {b}": nil,
	} {
		c := newCities(t)
		watcher := &connection{submit: c.b.submit}
		watcher.do([]string{"WATCH", "{b}"})
		c.b.notifyAll()
		c.slowly(0, 100, commands)
		c.b.wantEvents(events...)
		watcher.do([]string{"MULTI"})
		watcher.do([]string{"GET", "{b}"})
		if reply := watcher.do([]string{"EXEC"}); strings.HasPrefix(string(reply), "*1") != (events == nil) {
			t.Errorf("after %s, a watcher's EXEC got %q", commands, reply)
		}
		c.b.want("0", "DBSIZE")
	}
}

// A loan of that level has no reading to count from.
func TestALoanOfTheSixthLevelLeavesAnUntouchedTTLRunning(t *testing.T) {
	c := newCitiesAt(t, level.Sixth)
	c.want("OK", "SET", "{b}", "1", "PX", "4000")
	c.slowly(1000, 2000, "INCR {b}")
	c.b.want("1000", "PTTL", "{b}")
}

// The Run comes a second after the Lend, and the date is half a second past the key's deadline.
func TestALentKeyIsRenewedToALaterDate(t *testing.T) {
	c := newCities(t)
	c.want("OK", "SET", "{b}", "v", "PX", "4000")
	date := c.b.now + 4500
	c.slowly(1000, 0, fmt.Sprint("PEXPIREAT {b} ", date, " GT"))
	var symptom error
	if c.pass(date - 100 - c.b.now); c.b.do("EXISTS", "{b}") == "0" {
		symptom = errors.New("the key ended before the date")
	}
	knownbug.Expect(t, "H1263", symptom)
}
