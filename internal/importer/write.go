package importer

import (
	"cmp"
	"context"
	"slices"

	"github.com/google/uuid"
)

// A command, and then a transaction, is closed once it has this much. Twice as much is within the target's limits.
const (
	fullArguments = 600
	fullBytes     = 256 << 10
)

// changes gives the commands that turn have into want.
func changes(key string, have, want *value) (commands []command) {
	if want.kind == "string" {
		set := command{"SET", key, want.items[0].text}
		if have.absent() {
			set = append(set, "NX")
		}
		if want.deadline != 0 {
			set = append(set, "PXAT", want.deadline)
		}
		return []command{set}
	}
	// A large hash cannot be given its first field's deadline, so it is built again.
	firstDeadline := slices.ContainsFunc(want.items, item.expires) && !slices.ContainsFunc(have.items, item.expires)
	// So is a copy that might expire just before it is patched, and keep nothing but the patch.
	mayExpire := have.deadline != 0 && have.deadline != want.deadline
	if !have.absent() && (have.kind != want.kind || !want.unordered() || firstDeadline || mayExpire) {
		commands, have = []command{{"DEL", key}}, new(value)
	}
	switch want.kind {
	case "list":
		commands = append(commands, spread("RPUSH", key, want.items)...)
	case "set":
		commands = append(commands, memberChanges("SADD", "SREM", key, have, want)...)
	case "zset":
		commands = append(commands, memberChanges("ZADD", "ZREM", key, have, want)...)
	case "hash":
		commands = append(commands, memberChanges("HSET", "HDEL", key, have, want)...)
	case "stream":
		commands = append(commands, want.stream.build(key)...)
	}
	if want.deadline != 0 {
		commands = append(commands, command{"PEXPIREAT", key, want.deadline})
	}
	return commands
}

func memberChanges(add, remove, key string, have, want *value) []command {
	old := make(map[string]item, len(have.items))
	for _, i := range have.items {
		old[i.name] = i
	}
	var added, removed []item
	for _, i := range want.items {
		if was, ok := old[i.name]; !ok || was != i {
			added = append(added, i)
		}
		delete(old, i.name)
	}
	for _, i := range old {
		removed = append(removed, item{name: i.name})
	}
	// Fields with deadlines go first, while the hash is small.
	slices.SortStableFunc(added, func(a, b item) int { return cmp.Compare(b.deadline, a.deadline) })
	return append(spread(add, key, added), spread(remove, key, removed)...)
}

// spread applies verb to items in as many commands as they need, and gives the items their deadlines.
func spread(verb, key string, items []item) (commands []command) {
	for len(items) > 0 {
		c := command{verb, key}
		var deadlines []command
		for size := 0; len(items) > 0 && len(c) < fullArguments && size < fullBytes; items = items[1:] {
			i := items[0]
			size += len(i.name) + len(i.text)
			switch verb {
			case "RPUSH":
				c = append(c, i.text)
			case "HSET":
				c = append(c, i.name, i.text)
			case "ZADD":
				c = append(c, i.text, i.name)
			default:
				c = append(c, i.name)
			}
			if i.expires() {
				deadlines = append(deadlines, command{"HPEXPIREAT", key, i.deadline, "FIELDS", 1, i.name})
			}
		}
		commands = append(append(commands, c), deadlines...)
	}
	return commands
}

// A rewrite is the work on one key.
type rewrite struct {
	key      string
	want     *value
	commands []command // those not yet sent
	settled  bool      // the two sides differed only in what is about to expire
	refusal  error
}

// nextTransaction takes some commands, and puts them under a new request ID.
func (w *rewrite) nextTransaction() []command {
	var taken []command
	for arguments, size := 0, 0; len(w.commands) > 0 && arguments < fullArguments && size < fullBytes; w.commands = w.commands[1:] {
		taken = append(taken, w.commands[0])
		arguments, size = arguments+len(w.commands[0]), size+sizeOf(w.commands[0])
	}
	taken[0] = append(command{"ONCE", uuid.Must(uuid.NewV7()).String()}, taken[0]...)
	if len(taken) == 1 {
		return taken
	}
	return slices.Concat([]command{{"MULTI"}}, taken, []command{{"EXEC"}})
}

// write carries out rewrites side by side. Each has one transaction in flight, so a retry cannot reorder them.
// If the target refuses part of a value, the rest is deleted.
func (s server) write(ctx context.Context, rewrites []*rewrite) error {
	for open := slices.Clone(rewrites); ; {
		if open = slices.DeleteFunc(open, func(w *rewrite) bool { return len(w.commands) == 0 }); len(open) == 0 {
			return nil
		}
		units := make([][]command, len(open))
		for i, w := range open {
			units[i] = w.nextTransaction()
		}
		outcomes, err := s.exchange(ctx, units)
		if err != nil {
			return err
		}
		for i, w := range open {
			refusal := failure(outcomes[i])
			for _, reply := range array(outcomes[i].Val()) {
				if err, failed := reply.(error); failed && refusal == nil {
					refusal = err
				}
			}
			switch {
			case refusal == nil:
			case w.refusal != nil:
				return s.blame(refusal)
			case hasCode(refusal, "WRONGTYPE"): // another client has just taken the key
				w.refusal, w.commands = refusal, nil
			default:
				w.refusal, w.commands = refusal, []command{{"DEL", w.key}}
			}
		}
	}
}
