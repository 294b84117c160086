package session

import (
	"sync"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// allSpecs describes the data commands and the session's own.
var allSpecs = sync.OnceValue(func() []kv.Spec {
	specs := kv.Specs()
	for _, own := range commands {
		spec := kv.Spec{Name: own.name, Arity: own.arity}
		switch own.name {
		case "watch":
			spec = kv.WatchSpec()
		case "spublish": // clients route by a shard channel as they do by a key
			spec.FirstKey, spec.LastKey, spec.Step = 1, 1, 1
		case "ssubscribe", "sunsubscribe":
			spec.FirstKey, spec.LastKey, spec.Step = 1, -1, 1
		}
		specs = append(specs, spec)
	}
	return specs
})

var commandTable = sync.OnceValue(func() []byte {
	var table []any
	for _, spec := range allSpecs() {
		table = append(table, describe(spec))
	}
	return resp.AppendValue(nil, table)
})

func findSpec(name []byte) (kv.Spec, bool) {
	for _, spec := range allSpecs() {
		if is(name, spec.Name) {
			return spec, true
		}
	}
	return kv.Spec{}, false
}

// describe gives ONCE a fixed key position like any other command's. Were it
// marked movablekeys, clients would ask COMMAND GETKEYS before every write.
func describe(spec kv.Spec) []any {
	flags, none := []any{}, []any{}
	if spec.Write {
		flags = append(flags, resp.Status("write"))
	} else if kv.Lookup([]byte(spec.Name)) != nil {
		flags = append(flags, resp.Status("readonly"))
	}
	if own := findCommand([]byte(spec.Name)); own != nil && own.pubSub {
		flags = append(flags, resp.Status("pubsub"))
	}
	if spec.MayBlock() {
		flags = append(flags, resp.Status("blocking"))
	}
	if spec.Movable {
		flags = append(flags, resp.Status("movablekeys"))
	}
	// The last four are ACL categories, tips, key specifications and subcommands.
	return []any{spec.Name, spec.Arity, flags, spec.FirstKey, spec.LastKey, spec.Step, none, none, none, none}
}

func runCommand(_ *Session, args [][]byte) []byte {
	if len(args) == 1 {
		return commandTable()
	}
	var list []any
	switch word := subcommand(args); {
	case word == "count" && len(args) == 2:
		return resp.AppendInt(nil, int64(len(allSpecs())))
	case word == "info" && len(args) == 2:
		return commandTable()
	case word == "docs":
		return resp.AppendValue(nil, resp.Fields{})
	case word == "getkeys" && len(args) > 2:
		return keysOf(args[2:])
	case word == "list" && len(args) == 2:
		for _, spec := range allSpecs() {
			list = append(list, spec.Name)
		}
	case word == "info":
		list = make([]any, len(args)-2)
		for i, name := range args[2:] {
			if spec, found := findSpec(name); found {
				list[i] = describe(spec)
			}
		}
	default:
		return unknownSubcommand(args, "COUNT, LIST, INFO, DOCS and GETKEYS")
	}
	return resp.AppendValue(nil, list)
}

func keysOf(args [][]byte) []byte {
	if is(args[0], "once") && len(args) > 2 {
		args = args[2:]
	}
	spec, found := findSpec(args[0])
	switch {
	case !found:
		return errorf("ERR Invalid command specified")
	case spec.Keys == nil:
		return errorf("ERR The command has no key arguments")
	case !accepts(spec.Arity, len(args)):
		return errorf("ERR Invalid number of arguments specified for command")
	}
	list, step, err := spec.Keys(args)
	if err != nil {
		return resp.AppendError(nil, err.Error())
	}
	var keys []any
	for i := 0; i < len(list); i += step {
		keys = append(keys, string(list[i]))
	}
	return resp.AppendValue(nil, keys)
}
