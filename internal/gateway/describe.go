package gateway

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// redisVersion is what clients choose their features by. From 8 on, some would
// ask for things that Holdfast lacks.
const redisVersion = "7.0.15"

func runInfo(c *connection, args [][]byte) []byte {
	g := c.gateway
	topology, stats := g.backend.Topology(), g.Stats()
	self, _ := topology.Cluster.Node(topology.Self)
	sections := []struct{ name, lines string }{
		{"Server", fmt.Sprintf("redis_version:%s\nredis_mode:cluster\nholdfast_version:%s\nnode:%s\nzone:%s\nuptime_in_seconds:%d",
			redisVersion, g.options.Version, self.Name, self.Zone, g.now()/time.Second)},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d", stats.Connections, g.options.MaxClients)},
		{"Persistence", "loading:0"},
		{"Stats", fmt.Sprintf("total_connections_received:%d\nrejected_connections:%d\nevicted_clients:%d", stats.Accepted, stats.Rejected, stats.Evicted)},
		{"Replication", "role:master"},
		{"Cluster", "cluster_enabled:1"},
	}
	asked := func(name string) bool {
		return slices.ContainsFunc(args[1:], func(arg []byte) bool { return is(arg, name) })
	}
	all := len(args) == 1 || asked("all") || asked("default") || asked("everything")
	var parts []string
	for _, section := range sections {
		if all || asked(section.name) {
			parts = append(parts, "# "+section.name+"\n"+section.lines+"\n")
		}
	}
	return resp.AppendBulkString(nil, strings.ReplaceAll(strings.Join(parts, "\n"), "\n", "\r\n"))
}

// runConfig reports the settings that tools ask for, in Redis's terms.
func runConfig(c *connection, args [][]byte) []byte {
	if subcommand(args) != "get" || len(args) < 3 {
		return unknownSubcommand(args, "only GET")
	}
	found := fields{}
	for _, setting := range [][2]string{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"save", ""}, {"databases", "1"},
		{"cluster-enabled", "yes"}, {"cluster-require-full-coverage", "no"},
		{"maxclients", fmt.Sprint(c.gateway.options.MaxClients)}, {"maxmemory", "0"}, {"maxmemory-policy", "noeviction"},
	} {
		matches := func(pattern []byte) bool {
			matched, _ := path.Match(strings.ToLower(string(pattern)), setting[0]) // a bad pattern matches nothing
			return matched
		}
		if slices.ContainsFunc(args[2:], matches) {
			found = append(found, setting[0], setting[1])
		}
	}
	return appendValue(nil, found)
}

func runCluster(c *connection, args [][]byte) []byte {
	m, word := c.gateway.currentSlotMap(), subcommand(args)
	switch {
	case word == "keyslot" && len(args) == 3:
		return resp.AppendInt(nil, int64(cluster.Slot(args[2])))
	case len(args) > 2:
	case word == "slots":
		return m.slots
	case word == "shards":
		return m.shards
	case word == "nodes":
		return m.nodes
	case word == "info":
		return m.info
	case word == "myid":
		return resp.AppendBulkString(nil, m.selfID)
	}
	return unknownSubcommand(args, "SLOTS, SHARDS, NODES, INFO, KEYSLOT and MYID")
}

// allSpecs describes the data commands and the gateway's own.
var allSpecs = sync.OnceValue(func() []kv.Spec {
	specs := kv.Specs()
	for _, own := range commands {
		spec := kv.Spec{Name: own.name, Arity: own.arity}
		if own.name == "watch" {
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
	return appendValue(nil, table)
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
		flags = append(flags, status("write"))
	} else if kv.Lookup([]byte(spec.Name)) != nil {
		flags = append(flags, status("readonly"))
	}
	// The last four are ACL categories, tips, key specifications and subcommands.
	return []any{spec.Name, spec.Arity, flags, spec.FirstKey, spec.LastKey, spec.Step, none, none, none, none}
}

func runCommand(_ *connection, args [][]byte) []byte {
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
		return appendValue(nil, fields{})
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
	return appendValue(nil, list)
}

func keysOf(args [][]byte) []byte {
	if is(args[0], "once") && len(args) > 2 {
		args = args[2:]
	}
	spec, found := findSpec(args[0])
	switch {
	case !found:
		return errorf("ERR Invalid command specified")
	case spec.FirstKey == 0:
		return errorf("ERR The command has no key arguments")
	case !accepts(spec.Arity, len(args)):
		return errorf("ERR Invalid number of arguments specified for command")
	case spec.LastKey < 0:
		spec.LastKey += len(args)
	}
	var keys []any
	for i := spec.FirstKey; i <= spec.LastKey; i += spec.Step {
		keys = append(keys, string(args[i]))
	}
	return appendValue(nil, keys)
}
