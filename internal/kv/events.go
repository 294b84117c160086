package kv

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

// Keyspace notifications are named after what a command has changed, and go into the outbox with the write or the sweep that
// made the change. So each is sent once, in the order of the log, as a script's messages are: see outbox.go. A key's expiry is
// told when its record goes, which happens once, in the group that then serves it: to the sweep, or to a write of the key.

const keyspaceChannel, keyeventChannel = "__keyspace@0__:", "__keyevent@0__:"

// SetNotify gives the machine the setting of the entry that Advance is about to start.
func (m *Machine) SetNotify(events cluster.Events) { m.notify = events }

var eventClasses = map[keyspace.Kind]cluster.Events{
	keyspace.KindString: cluster.StringEvents, keyspace.KindHash: cluster.HashEvents, keyspace.KindExpiringHash: cluster.HashEvents,
	keyspace.KindSortedSet: cluster.SortedSetEvents, keyspace.KindSet: cluster.SetEvents, keyspace.KindList: cluster.ListEvents, keyspace.KindStream: cluster.StreamEvents,
}

// eventNames has the commands whose event has another name, or none.
var eventNames = map[string]string{
	"setex": "set", "psetex": "set", "setnx": "set", "getset": "set", "mset": "set", "msetnx": "set", "msetex": "set", "mcas": "set", "loanreturn": "set",
	"incr": "incrby", "decr": "incrby", "decrby": "incrby", "hmset": "hset", "hsetnx": "hset", "hsetex": "hset", "hgetdel": "hdel",
	"hpexpire": "hexpire", "hexpireat": "hexpire", "hpexpireat": "hexpire", "hgetex": "hexpire",
	"lpushx": "lpush", "rpushx": "rpush", "blpop": "lpop", "brpop": "rpop", "bzpopmin": "zpopmin", "bzpopmax": "zpopmax",
	"zincrby": "zincr", "geoadd": "zadd", "georadius": "georadiusstore", "georadiusbymember": "georadiusstore", "xackdel": "xdel",
	"xack": "-", "xclaim": "-", "xautoclaim": "-", "xreadgroup": "-",
}

var toldInReverse = map[string]bool{"rename": true, "renamenx": true, "lmove": true, "blmove": true, "rpoplpush": true, "brpoplpush": true}

// tellAs is for a command whose event depends on what it has done. It names the change that was just saved.
func (x *execution) tellAs(name string) {
	if last := len(x.Changes) - 1; last >= 0 && x.machine.level >= level.Seventh {
		x.Changes[last].Event = name
	}
}

// nameEvent returns the event of a command's change to a key, and whether that is of the generic class. It is "-" if there is none.
func nameEvent(command string, args [][]byte, c *keyspace.Change) (name string, isGeneric bool) {
	if c.Event != "" {
		return c.Event, false
	}
	switch isFirst := len(args) > 1 && bytes.Equal(c.Key, args[1]); command {
	case "del", "unlink", "getdel", "delex", "delifeq", "expire", "pexpire", "expireat", "pexpireat", "persist", "getex":
		return either(c.Removed, "-", either(c.Deadline != 0, "expire", "persist")), true
	case "rename", "renamenx":
		return either(isFirst, "rename_from", "rename_to"), true
	case "restore":
		return either(c.Removed, "-", "restore"), true
	case "copy":
		return "copy_to", true
	case "smove":
		return either(isFirst, "srem", "sadd"), false
	case "rpoplpush", "brpoplpush":
		return either(isFirst, "rpop", "lpush"), false
	case "lmove", "blmove":
		return either(isFirst, strings.ToLower(string(args[3][:1]))+"pop", strings.ToLower(string(args[4][:1]))+"push"), false
	case "lmpop", "blmpop", "zmpop", "bzmpop":
		end := args[len(args)-1]
		if is(args[len(args)-2], "count") && !bytes.ContainsAny(end, "ltmLTM") {
			end = args[len(args)-3]
		}
		return map[string]string{"left": "lpop", "right": "rpop", "min": "zpopmin", "max": "zpopmax"}[strings.ToLower(string(end))], false
	case "zadd":
		return either(saysIncr(args), "zincr", "zadd"), false
	case "xgroup":
		return "xgroup-" + strings.ToLower(string(args[1])), false
	}
	if name = cmp.Or(eventNames[command], command); c.Removed && (name == "set" || strings.HasSuffix(name, "store")) {
		return "-", false
	}
	return name, false
}

// saysIncr looks among the options of a ZADD, which end at its first score.
func saysIncr(args [][]byte) bool {
	for _, arg := range args[2:] {
		if is(arg, "incr") || !is(arg, "nx") && !is(arg, "xx") && !is(arg, "gt") && !is(arg, "lt") && !is(arg, "ch") {
			return is(arg, "incr")
		}
	}
	return false
}

func either(first bool, a, b string) string {
	if first {
		return a
	}
	return b
}

// noteEvents takes the View's changes, which a command or the sweep has made.
func (x *execution) noteEvents(command string, args [][]byte) {
	// Redis tells of these two keys in the other order than we change them.
	if last := len(x.Changes) - 1; last > 0 && x.Changes[last-1].Kind != keyspace.None && toldInReverse[command] {
		slices.Reverse(x.Changes[last-1:])
	}
	for i := range x.Changes {
		c := &x.Changes[i]
		if c.Kind == keyspace.None {
			x.noteEvent(cluster.ExpiredEvents, "expired", c.Key)
			continue
		}
		name, isGeneric := nameEvent(command, args, c)
		if isGeneric {
			x.noteEvent(cluster.GenericEvents, name, c.Key)
		} else {
			x.noteEvent(eventClasses[c.Kind], name, c.Key)
		}
		if c.Removed && name != "rename_from" {
			x.noteEvent(cluster.GenericEvents, "del", c.Key)
		} else if name == "set" && c.Deadline != 0 && c.Deadline != c.OldDeadline {
			x.noteEvent(cluster.GenericEvents, "expire", c.Key)
		}
	}
}

func (x *execution) noteEvent(class cluster.Events, name string, key []byte) {
	notify := x.machine.notify
	if notify&class == 0 || name == "-" {
		return
	}
	if notify&cluster.KeyspaceEvents != 0 {
		x.events = appendItem(appendItem(x.events, string(PlainChannel)+keyspaceChannel+string(key)), name)
	}
	if notify&cluster.KeyeventEvents != 0 {
		x.events = appendItem(appendItem(x.events, string(PlainChannel)+keyeventChannel+name), key)
	}
}

// queueEvents has meters of its own, since a sweep cannot be undone, and no write may fail for what others want to hear.
// The changes have been paid for, and are more work than their events.
func (x *execution) queueEvents() {
	own := x.Meter
	for len(x.events) > 0 {
		rest := x.events
		for len(rest) > 0 && len(x.events)-len(rest) < itemBytesAtOnce {
			_, rest = cutItem(rest)
			_, rest = cutItem(rest)
		}
		x.Meter = &Meter{Permitted: true}
		outbox := x.Outbox()
		backlog := outbox.Backlog(PlainChannel.Slot())
		x.enqueue(&outbox, &backlog, queueItem{messages: x.events[:len(x.events)-len(rest)]})
		outbox.Save()
		x.events = rest
	}
	x.Meter, x.events = own, nil
}

// TellsNames reports whether a subscriber learns names that it has not given: of channels by a pattern, or of keys by their events.
func (t Topic) TellsNames() bool {
	return t.Kind() == AnyPattern || t.Kind() == PlainChannel && strings.HasPrefix(t.Name(), keyeventChannel)
}

// ShowsMessage is false for a notification about a key that the user has no right to. Nil shows all.
func (r *Rules) ShowsMessage(channel string, text []byte) bool {
	if key, is := strings.CutPrefix(channel, keyspaceChannel); is {
		return r.ShowsKey([]byte(key))
	}
	return !strings.HasPrefix(channel, keyeventChannel) || r.ShowsKey(text)
}
