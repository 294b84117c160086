package session

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/resp"
)

// redisVersion is what clients choose their features by. From 8 on, some would
// ask for things that Holdfast lacks.
const redisVersion = "7.0.15"

func runInfo(s *Session, args [][]byte) []byte {
	info := s.host.Info()
	sections := []struct{ name, lines string }{
		{"Server", fmt.Sprintf("redis_version:%s\nredis_mode:cluster\nholdfast_version:%s\nnode:%s\nzone:%s\nuptime_in_seconds:%d\n",
			redisVersion, info.Version, info.Node, info.Zone, info.Uptime/time.Second)},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d\n", info.Connections, info.MaxClients)},
		{"Persistence", "loading:0\n"},
		{"Stats", fmt.Sprintf("total_connections_received:%d\nrejected_connections:%d\nevicted_clients:%d\n", info.Accepted, info.Rejected, info.Evicted)},
		{"Replication", "role:master\n"},
		{"Cluster", "cluster_enabled:1\n"},
		{"Keyspace", describeKeyspace(info.LedKeys)},
	}
	asked := func(name string) bool {
		return slices.ContainsFunc(args[1:], func(arg []byte) bool { return is(arg, name) })
	}
	all := len(args) == 1 || asked("all") || asked("default") || asked("everything")
	var parts []string
	for _, section := range sections {
		if all || asked(section.name) {
			parts = append(parts, "# "+section.name+"\n"+section.lines)
		}
	}
	return resp.AppendBulkString(nil, strings.ReplaceAll(strings.Join(parts, "\n"), "\n", "\r\n"))
}

// describeKeyspace has no line for no keys, as in Redis. Tools read its fields by position, so those that are not counted are -1.
func describeKeyspace(keys int64) string {
	if keys == 0 {
		return ""
	}
	return fmt.Sprintf("db0:keys=%d,expires=-1,avg_ttl=-1\n", keys)
}

// maxPatternBytes bounds the time that CONFIG GET takes, in which it may hold a turn to parse.
const maxPatternBytes = 1 << 10

// runConfig reports the settings that tools ask for, in Redis's terms.
func runConfig(s *Session, args [][]byte) []byte {
	if subcommand(args) != "get" || len(args) < 3 {
		return unknownSubcommand(args, "only GET")
	}
	if sizeOf(args[2:]) > maxPatternBytes {
		return errorf("ERR CONFIG GET's patterns are too many or too long")
	}
	found := resp.Fields{}
	for _, setting := range [][2]string{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"save", ""}, {"databases", "1"},
		{"cluster-enabled", "yes"}, {"cluster-require-full-coverage", "no"},
		{"maxclients", fmt.Sprint(s.host.Info().MaxClients)}, {"maxmemory", "0"}, {"maxmemory-policy", "noeviction"},
	} {
		matches := func(pattern []byte) bool {
			matched, _ := path.Match(strings.ToLower(string(pattern)), setting[0]) // a bad pattern matches nothing
			return matched
		}
		if slices.ContainsFunc(args[2:], matches) {
			found = append(found, setting[0], setting[1])
		}
	}
	return resp.AppendValue(nil, found)
}

func runCluster(s *Session, args [][]byte) []byte {
	word := subcommand(args)
	s.usesSlotMap = s.usesSlotMap || word == "slots" || word == "shards" || word == "nodes"
	if word == "keyslot" && len(args) == 3 {
		return resp.AppendInt(nil, int64(cluster.Slot(args[2])))
	}
	if reply := s.host.Cluster().Replies[word]; reply != nil && len(args) == 2 {
		return reply
	}
	return unknownSubcommand(args, "SLOTS, SHARDS, NODES, INFO, KEYSLOT and MYID")
}
