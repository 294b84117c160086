package session

import (
	"fmt"
	"maps"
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

// Info is what INFO and CONFIG report.
type Info struct {
	Version, Node, Zone              string
	Uptime                           time.Duration
	Process                          Process
	Connections, Blocked, MaxClients int
	Accepted, Rejected, Evicted      uint64
	// Replies counts those to this node's clients, by an error's first word, or "OK".
	Replies map[string]uint64
	// ServedPerSecond is the recent load on this node's replicas, whichever node its clients spoke to.
	ServedPerSecond float64
	Settings        []Setting
	Notify          cluster.Events
	// Led is of the groups that this node leads.
	Led Keyspace
}

// Setting is something of the node's that CONFIG shows and changes. Neither function may block for long.
type Setting struct {
	Name string
	Get  func() string
	// Set's error says what to give instead.
	Set func(string) error
}

// Process describes the node's process.
type Process struct {
	ID, MemoryBytes      int
	UserTime, SystemTime time.Duration
}

// Keyspace describes some keys.
type Keyspace struct {
	Keys, Bytes, Expiring int64
	MeanLife              time.Duration
}

func runInfo(s *Session, args [][]byte) []byte {
	info := s.host.Info()
	errors, errorLines := describeErrors(info.Replies)
	sections := []struct{ name, lines string }{
		{"Server", fmt.Sprintf("redis_version:%s\nredis_mode:cluster\nholdfast_version:%s\nnode:%s\nzone:%s\nprocess_id:%d\nuptime_in_seconds:%d\nuptime_in_days:%d\n",
			redisVersion, info.Version, info.Node, info.Zone, info.Process.ID, info.Uptime/time.Second, info.Uptime/(24*time.Hour))},
		{"Clients", fmt.Sprintf("connected_clients:%d\nmaxclients:%d\nblocked_clients:%d\n", info.Connections, info.MaxClients, info.Blocked)},
		{"Memory", fmt.Sprintf("used_memory:%d\nused_memory_human:%.2fM\nused_memory_rss:%[1]d\nmaxmemory:0\nmaxmemory_policy:noeviction\nholdfast_data_bytes:%[3]d\n",
			info.Process.MemoryBytes, float64(info.Process.MemoryBytes)/(1<<20), info.Led.Bytes)},
		{"Persistence", "loading:0\n"},
		{"Stats", fmt.Sprintf("total_connections_received:%d\nrejected_connections:%d\nevicted_clients:%d\n", info.Accepted, info.Rejected, info.Evicted) +
			fmt.Sprintf("total_commands_processed:%d\ninstantaneous_ops_per_sec:%.0f\nevicted_keys:0\ntotal_error_replies:%d\n", info.Replies["OK"]+errors, info.ServedPerSecond, errors)},
		{"Replication", "role:master\n"},
		{"CPU", fmt.Sprintf("used_cpu_sys:%f\nused_cpu_user:%f\n", info.Process.SystemTime.Seconds(), info.Process.UserTime.Seconds())},
		{"Errorstats", errorLines},
		{"Cluster", "cluster_enabled:1\n"},
		{"Keyspace", describeKeyspace(info.Led)},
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

// describeKeyspace has no line for no keys, as in Redis.
func describeKeyspace(k Keyspace) string {
	if k.Keys == 0 {
		return ""
	}
	return fmt.Sprintf("db0:keys=%d,expires=%d,avg_ttl=%d\n", k.Keys, k.Expiring, k.MeanLife.Milliseconds())
}

func describeErrors(replies map[string]uint64) (total uint64, lines string) {
	for _, word := range slices.Sorted(maps.Keys(replies)) {
		if count := replies[word]; word != "OK" && count > 0 {
			total, lines = total+count, lines+fmt.Sprintf("errorstat_%s:count=%d\n", word, count)
		}
	}
	return total, lines
}

// maxPatternBytes bounds the time that CONFIG GET takes, in which it may hold a turn to parse.
const maxPatternBytes = 1 << 10

// runConfig reports the settings that tools ask for, in Redis's terms.
func runConfig(s *Session, args [][]byte) []byte {
	info := s.host.Info()
	settings := append(slowLogSettings(s.options.SlowLog), info.Settings...)
	if i := slices.IndexFunc(settings, func(one Setting) bool { return len(args) == 4 && is(args[1], "set") && is(args[2], one.Name) }); i >= 0 {
		return s.change(settings[i], args)
	}
	if subcommand(args) == "set" && len(args) > 2 && is(args[2], "notify-keyspace-events") {
		return errorf("ERR CONFIG SET failed: every node must have that setting, so give notify_keyspace_events in the cluster file")
	}
	if subcommand(args) != "get" || len(args) < 3 {
		return unknownSubcommand(args, "GET, and SET of the slow log's settings, snapshot-rate, scrub-rate or loglevel")
	}
	if sizeOf(args[2:]) > maxPatternBytes {
		return errorf("ERR CONFIG GET's patterns are too many or too long")
	}
	found := resp.Fields{}
	values := [][2]string{
		{"appendfsync", "always"}, {"appendonly", "yes"}, {"save", ""}, {"databases", "1"},
		{"cluster-enabled", "yes"}, {"cluster-require-full-coverage", "no"},
		{"maxclients", fmt.Sprint(info.MaxClients)}, {"maxmemory", "0"}, {"maxmemory-policy", "noeviction"},
		{"notify-keyspace-events", info.Notify.String()},
	}
	for _, setting := range settings {
		values = append(values, [2]string{setting.Name, setting.Get()})
	}
	for _, setting := range values {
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

func (s *Session) change(setting Setting, args [][]byte) []byte {
	if s.inMulti() { // it would take effect even if the transaction were discarded
		s.refuse(args[0], errorf("ERR Command not allowed inside a transaction"))
		return nil
	} else if !s.permits(args[0], Privileges(args)) {
		return nil
	} else if err := setting.Set(string(args[3])); err != nil {
		return errorf("ERR CONFIG SET failed: give %s as %v", setting.Name, err)
	}
	return replyOK
}

func runCluster(s *Session, args [][]byte) []byte {
	word := subcommand(args)
	s.client.UsesSlotMap = s.client.UsesSlotMap || word == "slots" || word == "shards" || word == "nodes"
	if word == "keyslot" && len(args) == 3 {
		return resp.AppendInt(nil, int64(cluster.Slot(args[2])))
	}
	if word == "slots" && len(args) == 2 && s.client.NeedsStandbys() {
		return s.host.Cluster().SlotsAndStandbys
	}
	if reply := s.host.Cluster().Replies[word]; reply != nil && len(args) == 2 {
		return reply
	}
	return unknownSubcommand(args, "SLOTS, SHARDS, NODES, INFO, KEYSLOT and MYID")
}
