package kv

import (
	"fmt"
	"math"
	"strings"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// claim is an XCLAIM or an XAUTOCLAIM.
type claim struct {
	group         *consumerGroup
	consumer      []byte
	minIdle, at   int64
	deliveries    int64 // negative to go on counting
	force, justID bool

	owner         uint64 // the consumer's number, once it has claimed something
	claimed, gone []streamID

	isPage  bool   // it may end early
	spentAt int    // what the meter had spent when it began
	mayEnd  bool   // a caller can tell from the reply so far that there may be more
	listed  []byte // a page lists each entry as it is claimed, since only that shows what it costs
}

// A page of claims takes about this much work, which leaves enough to write the tree's changed pages.
const claimPageWork = work.Max / 4

// tryIfRoom is try, unless the page is full. It never is before the caller has made progress that it can see.
func (c *claim) tryIfRoom(x *execution, id streamID) bool {
	s, before := c.group.stream, len(c.claimed)
	if c.isPage && c.mayEnd {
		due := len(c.listed) * work.PriceByteWritten
		if !c.justID {
			due += int(s.Bytes(s.entry(id))) * (work.PriceByteRead + work.PriceByteReplied + work.PriceByteWritten)
		}
		if x.Meter.Spent()-c.spentAt+due > claimPageWork {
			return false
		}
	}
	c.try(id, x.Now)
	if c.mayEnd = c.mayEnd || len(c.claimed) > 0; c.isPage && len(c.claimed) > before {
		start := len(x.reply)
		_ = c.list(x, id) // a reply that is too long stays so, and is refused at the command's end
		c.listed, x.reply = append(c.listed, x.reply[start:]...), x.reply[:start]
	}
	return true
}

func parseClaimNumber(text []byte, what, command string) (int64, error) {
	return parseAtLeast(math.MinInt64, text, replyError("ERR Invalid "+what+" argument for "+command))
}

// try claims an entry if it has been idle for long enough. It forgets one that has left the stream.
func (c *claim) try(id streamID, now int64) {
	g, d := c.group, c.group.delivery(id)
	switch {
	case g.stream.entry(id).Len() == 0:
		g.acknowledge(d)
		c.gone = append(c.gone, id)
		return
	case d.owner == 0 && c.force:
		d.count = 1
	case d.owner == 0 || d.idle(now) < c.minIdle:
		return
	}
	if c.deliveries >= 0 {
		d.count = c.deliveries
	} else if !c.justID {
		d.count++
	}
	if c.owner == 0 {
		c.owner = g.see(c.consumer, now)
	}
	g.assign(d, c.owner, c.at, d.count)
	c.claimed = append(c.claimed, id)
}

// finish lists what was claimed, and saves the stream.
func (c *claim) finish(x *execution) error {
	x.arrayOf(int64(len(c.claimed)))
	x.reply = append(x.reply, c.listed...)
	for i := 0; i < len(c.claimed) && !c.isPage; i++ {
		if err := c.list(x, c.claimed[i]); err != nil {
			return err
		}
	}
	c.group.stream.saveRows()
	return nil
}

func (c *claim) list(x *execution, id streamID) error {
	if c.justID {
		x.streamID(id)
		return nil
	}
	return x.entries(c.group.stream, c.group.stream.entry(id), ascending)
}

// takeOptions reads those of XCLAIM, and returns its LASTID.
func (c *claim) takeOptions(options [][]byte, now int64) (last streamID, err error) {
	number := func() (n int64) {
		n, err = parseClaimNumber(options[1], strings.ToUpper(string(options[0]))+" option", "XCLAIM")
		options = options[1:]
		return n
	}
	for ; len(options) > 0 && err == nil; options = options[1:] {
		switch option, more := options[0], len(options) > 1; {
		case is(option, "force"):
			c.force = true
		case is(option, "justid"):
			c.justID = true
		case more && is(option, "idle"):
			c.at = now - number()
		case more && is(option, "time"):
			c.at = number()
		case more && is(option, "retrycount"):
			c.deliveries = number()
		case more && is(option, "lastid"):
			options = options[1:]
			last, err = parseStreamID(options[0], 0)
		default:
			err = replyError(fmt.Sprintf("ERR Unrecognized XCLAIM option '%s'", forError(option)))
		}
	}
	if c.at < 0 || c.at > now {
		c.at = now
	}
	return last, err
}

func claimNamed(x *execution, args [][]byte) (err error) {
	c := claim{consumer: args[3], at: x.Now, deliveries: -1}
	if c.group, err = openGroup(x, args[1], args[2], ""); err != nil {
		return err
	}
	if c.minIdle, err = parseClaimNumber(args[4], "min-idle-time", "XCLAIM"); err != nil {
		return err
	}
	var ids []streamID
	for _, text := range args[5:] {
		id, err := parseStreamID(text, 0)
		if err != nil {
			break
		}
		ids = append(ids, id)
	}
	last, err := c.takeOptions(args[5+len(ids):], x.Now)
	if err != nil {
		return err
	}
	if last.isAfter(c.group.lastDelivered) {
		c.group.lastDelivered = last
		c.group.put()
	}
	// A caller that asks for idle entries already takes it that some may not be claimed. Those stay pending.
	c.isPage, c.spentAt = c.minIdle > 0 && !c.force && x.allowPage(level.Sixth), x.Meter.Spent()
	for _, id := range ids {
		if !c.tryIfRoom(x, id) {
			break
		}
	}
	return c.finish(x)
}

// These are Redis's bounds on XAUTOCLAIM.
const (
	defaultClaims = 100
	maxClaims     = math.MaxInt64 / streamIDSize
	triesPerClaim = 10
)

func claimIdle(x *execution, args [][]byte) (err error) {
	c, count := claim{consumer: args[3], at: x.Now, deliveries: -1}, int64(defaultClaims)
	if c.minIdle, err = parseClaimNumber(args[4], "min-idle-time", "XAUTOCLAIM"); err != nil {
		return err
	}
	from, err := parseStreamBound(args[5], false)
	if err != nil {
		return err
	}
	for options := args[6:]; len(options) > 0; options = options[1:] {
		switch {
		case is(options[0], "justid"):
			c.justID = true
		case is(options[0], "count") && len(options) > 1:
			options = options[1:]
			if count, err = parseAnyInteger(options[0]); err != nil || count < 1 || count > maxClaims {
				return replyError("ERR COUNT must be > 0")
			}
		default:
			return errSyntax
		}
	}
	if c.group, err = openGroup(x, args[1], args[2], ""); err != nil {
		return err
	}
	c.isPage, c.spentAt = x.machine.level >= level.Sixth, x.Meter.Spent() // its cursor tells even a script that there is more
	next := c.group.nextPending(from)
	for tries := count * triesPerClaim; tries > 0 && next != (streamID{}) && int64(len(c.claimed)+len(c.gone)) < count; tries-- {
		if !c.tryIfRoom(x, next) {
			break
		}
		next, c.mayEnd = c.group.nextPending(next.keyAfter()), true // the cursor has moved
	}
	x.arrayOf(3)
	x.streamID(next)
	err = c.finish(x)
	x.arrayOf(int64(len(c.gone)))
	for _, id := range c.gone {
		x.streamID(id)
	}
	return err
}

// nextPending returns the first pending ID from a bound on, or 0-0.
func (g *consumerGroup) nextPending(from []byte) streamID {
	prefix := g.key(tagPending)
	if rest := g.withoutDeparted(g.stream.rowsBetween(prefix, from, lastPossibleID.keyAfter()), ascending); rest.Len() > 0 {
		return g.stream.idAt(prefix, rest.From)
	}
	return streamID{}
}
