package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/semaphore"
)

const slotCount = 16384

// A source is a live Redis or Valkey, single or cluster, or another Holdfast.
type source struct {
	*server
	endpoint  Endpoint
	clustered bool
	directory *redis.Client // it reaches whichever node is up
	effects   sync.Map      // of the commands that its servers have described, by name
	overrules bool          // the user has said that it is right, which stands in for a history that it does not keep

	histories   []history           // of the primaries that are being read
	evicted     map[string]int64    // how many keys each had evicted, by run ID
	foreignKeys map[string]int64    // how many keys of others' slots each listed in the last scan, by address
	budget      int                 // how many bytes may be asked for at a time
	inFlight    *semaphore.Weighted // holds that many
}

// errUnknownServer refuses a connection. A restarted server may have lost keys, and it does not know a scan's cursor.
var errUnknownServer = errors.New("a server has restarted or taken over")

var errStranger = errors.New("where this machine finds a server of another cluster")

// A setback is a change in the source after which every key must be compared again.
type setback struct{ error }

func isSetback(err error) bool {
	_, ok := errors.AsType[setback](err)
	return ok || errors.Is(err, errUnknownServer)
}

func (s *source) setback(err error) error {
	if err != nil && passing(err) && !errors.Is(err, context.Canceled) {
		return setback{s.blame(err)}
	}
	return s.blame(err)
}

// An info is a reply to INFO.
type info map[string]string

func parseInfo(reply string, err error) (info, error) {
	fields := info{}
	for line := range strings.Lines(reply) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), ":")
		if name == "module" { // each has a line of this name, and only their names are kept
			module, _, _ := strings.Cut(strings.TrimPrefix(text, "name="), ",")
			text = fields[name] + " " + module
		}
		fields[name] = text
	}
	return fields, err
}

func (s *source) infoAt(ctx context.Context, address string) (info, error) {
	client := redis.NewClient(s.endpoint.options(address))
	defer client.Close()
	return s.askInfo(ctx, client)
}

// number is 0 for a field that the server does not give.
func (i info) number(name string) int64 {
	parsed, _ := strconv.ParseInt(i[name], 10, 64)
	return parsed
}

// writes changes with each write. A server counts them only since its last save, so it changes with each save too.
func (i info) writes() string { return i["rdb_saves"] + "/" + i["rdb_changes_since_last_save"] }

// databases gives the number of keys in each database that has any.
func (i info) databases() map[int]census {
	found := map[int]census{}
	for name, text := range i {
		var number int
		var keys, expiring int64
		if _, err := fmt.Sscanf(name+" "+text, "db%d keys=%d,expires=%d", &number, &keys, &expiring); err == nil && keys > 0 {
			found[number] = census{all: keys, lasting: keys - expiring}
		}
	}
	return found
}

func openSource(ctx context.Context, e Endpoint, reader *server) (*source, error) {
	s := &source{server: reader, endpoint: e, directory: e.connect(), evicted: map[string]int64{}}
	about, err := parseInfo(s.directory.Info(ctx).Result())
	major, _, _ := strings.Cut(about["redis_version"], ".")
	s.holdfast = about.isHoldfast()
	s.clustered = about["cluster_enabled"] == "1" && !s.holdfast // any of its nodes scans and serves every key
	switch {
	case err != nil:
		err = s.greetingFailed(err, "--from")
	case len(major) == 1 && major < "7":
		err = errors.New("the source is older than Redis 7.0; import its RDB file, or from a newer replica of it")
	case !s.clustered && !s.holdfast && len(e.Addresses) > 1:
		err = errors.New("the source is no cluster, so it can have only one address")
	case about["sentinel_masters"] != "":
		err = errors.New("the source is a Sentinel; give the address of the primary itself")
	case s.holdfast:
		err = s.blame(checkShowsAllKeys(ctx, s.directory, "--from"))
	}
	if err == nil {
		return s, nil
	}
	s.close()
	return nil, err
}

func (s *source) close() {
	if _ = s.directory.Close(); s.UniversalClient != nil { // they have only read
		_ = s.Close()
	}
}

// A survey is what the source said of itself at one time.
type survey struct {
	slots     []redis.ClusterSlot // in order, each with its primary alone
	nodes     []string            // the addresses of all that have slots, and of their replicas
	nodeIDs   []string            // of those nodes
	primaries map[string]info     // by address
}

// reachable completes the address of a node that has met no other, and so does not know its own host.
func (s *source) reachable(address string) string {
	if port, hostless := strings.CutPrefix(address, ":"); hostless {
		host, _, _ := net.SplitHostPort(s.endpoint.Addresses[0])
		return net.JoinHostPort(host, port)
	}
	return address
}

// surveySlots leaves out the survey's primaries.
func (s *source) surveySlots(ctx context.Context) (v survey, err error) {
	if !s.clustered {
		return survey{slots: []redis.ClusterSlot{{End: slotCount - 1, Nodes: []redis.ClusterNode{{Addr: s.endpoint.Addresses[0]}}}}}, nil
	}
	return s.askSlots(ctx, s.directory)
}

func (s *source) askSlots(ctx context.Context, directory *redis.Client) (v survey, _ error) {
	//lint:ignore SA1019 The library's router takes this form.
	ranges, err := directory.ClusterSlots(ctx).Result()
	covered := 0
	for _, r := range ranges {
		for i, node := range r.Nodes {
			address := s.reachable(node.Addr)
			v.nodeIDs = append(v.nodeIDs, node.ID)
			if v.nodes = append(v.nodes, address); i == 0 {
				v.slots = append(v.slots, redis.ClusterSlot{Start: r.Start, End: r.End, Nodes: []redis.ClusterNode{{Addr: address}}})
				covered += r.End - r.Start + 1
			}
		}
	}
	slices.SortFunc(v.slots, func(a, b redis.ClusterSlot) int { return a.Start - b.Start })
	if err == nil && covered != slotCount {
		err = fmt.Errorf("only %d of its %d slots are served", covered, slotCount)
	}
	return v, err
}

// newPrimaries gives those that have no slot yet. They hold keys while their first slot is being moved to them.
func (s *source) newPrimaries(ctx context.Context) (addresses []string, _ error) {
	shards, err := s.directory.Do(ctx, "CLUSTER", "SHARDS").Slice()
	for _, row := range shards {
		shard := properties(row)
		for _, row := range array(shard["nodes"]) {
			node := properties(row)
			port := number(node["port"])
			if s.endpoint.TLS != nil {
				port = cmp.Or(number(node["tls-port"]), port)
			}
			if len(array(shard["slots"])) == 0 && node["role"] == "master" && node["health"] == "online" {
				addresses = append(addresses, s.reachable(net.JoinHostPort(text(node["endpoint"]), strconv.FormatInt(port, 10))))
			}
		}
	}
	return addresses, err
}

func (s *source) surveyOnce(ctx context.Context) (survey, error) {
	var addresses []string
	v, err := s.surveySlots(ctx)
	if err == nil && s.clustered {
		addresses, err = s.newPrimaries(ctx)
	}
	for _, r := range v.slots {
		addresses = append(addresses, r.Nodes[0].Addr)
	}
	v.primaries = map[string]info{}
	for _, address := range addresses {
		if err != nil || v.primaries[address] != nil {
			continue
		}
		if v.primaries[address], err = s.infoAt(ctx, address); v.primaries[address]["loading"] == "1" {
			err = fmt.Errorf("%s is loading its data", address)
		} else if err == nil && s.clustered {
			err = s.checkMember(ctx, address, v)
		}
	}
	return v, err
}

// checkMember makes sure that an address which a cluster announces leads, from this machine, to a primary of that
// cluster. Another server would be scanned without an error, and the real one's keys overlooked.
func (s *source) checkMember(ctx context.Context, address string, v survey) error {
	client := redis.NewClient(s.endpoint.options(address))
	defer client.Close()
	own, err := s.askSlots(ctx, client)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", address, err)
	case !slices.ContainsFunc(own.nodeIDs, func(id string) bool { return slices.Contains(v.nodeIDs, id) }):
		return fmt.Errorf("it announces %s, %w; check its cluster-announce-ip and cluster-announce-port", address, errStranger)
	case v.primaries[address].isReplica():
		return fmt.Errorf("%s is no longer a primary", address)
	}
	return nil
}

// survey waits until every primary answers.
func (s *source) survey(ctx context.Context) (survey, error) {
	for began := time.Now(); ; {
		v, err := s.surveyOnce(ctx)
		if err == nil {
			return v, s.checkEvictions(ctx, v)
		} else if !passing(err) {
			return v, s.blame(err)
		}
		if err := s.waitOut(ctx, err, began, 250*time.Millisecond); err != nil {
			return v, err
		}
	}
}

// pinned gives an endpoint that connects only to the very processes that were surveyed.
func (s *source) pinned(v survey) Endpoint {
	e := s.endpoint
	e.admit = func(ctx context.Context, conn *redis.Conn) error {
		about, err := parseInfo(conn.Info(ctx, "server").Result())
		for _, primary := range v.primaries {
			if err != nil || primary["run_id"] == about["run_id"] {
				return err
			}
		}
		return errUnknownServer
	}
	return e
}

// readFrom makes all further reads go to the servers of a survey. None may be under way.
func (s *source) readFrom(v survey, budget int) {
	s.close()
	s.budget, s.inFlight = budget, semaphore.NewWeighted(int64(budget))
	s.hasMemoryLimit, s.membersMayExpire = false, false
	for _, primary := range v.primaries {
		_, limited := primary.room()
		s.hasMemoryLimit = s.hasMemoryLimit || limited
		s.membersMayExpire = s.membersMayExpire || !s.holdfast && primary.unknownSoftware() != nil
	}
	s.noFieldDeadlines.Store(false)
	everyNode := s.endpoint
	everyNode.Addresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.endpoint.Addresses, v.nodes))))
	directory, e := everyNode.connect(), s.pinned(v)
	if s.directory = directory; !s.clustered {
		s.UniversalClient = e.connect()
		return
	}
	o := e.options("")
	s.UniversalClient = redis.NewClusterClient(&redis.ClusterOptions{
		Username: e.User, Password: e.Password, TLSConfig: e.TLS, OnConnect: e.admit,
		Protocol: o.Protocol, PoolSize: o.PoolSize, ReadTimeout: o.ReadTimeout, DisableIdentity: true,
		ClusterStateReloadInterval: time.Second,
		NewClient: func(node *redis.Options) *redis.Client {
			node.DB = e.database // Valkey's clusters have numbered databases, for which the library has no option
			return redis.NewClient(node)
		},
		ClusterSlots: func(ctx context.Context) ([]redis.ClusterSlot, error) {
			now, err := s.askSlots(ctx, directory)
			return now.slots, err
		},
	})
}

// changeSince says how the source has changed since a survey, as far as its counters show.
func (s *source) changeSince(ctx context.Context, before survey, origins map[string]info) (string, error) {
	now, err := s.survey(ctx)
	if err != nil || !reflect.DeepEqual(now.slots, before.slots) {
		return "the source's slots moved", err
	}
	for address, primary := range now.primaries {
		if primary.historyName() != before.primaries[address].historyName() {
			return address + " started, was flushed or changed its role", nil
		}
		origin, err := s.origin(ctx, address, primary)
		if err != nil || !s.hasOtherDatabases(before) && origin.writes() != origins[address].writes() {
			return address + " took writes or saved", err
		}
	}
	return "", nil
}

func (s *source) hasOtherDatabases(v survey) bool {
	for _, primary := range v.primaries {
		for database := range primary.databases() {
			if database != s.endpoint.database {
				return true
			}
		}
	}
	return false
}

// scan gives the keys of a survey's servers in batches. A key may come twice.
func (s *source) scan(ctx context.Context, v survey, take func(keys []string) error) error {
	s.foreignKeys = map[string]int64{}
	for address := range v.primaries {
		err := s.scanPrimary(ctx, s.pinned(v).options(address), func(keys []string) error {
			if err := s.checkForeignKeys(ctx, v, address, keys); err != nil {
				return err
			}
			return take(keys)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *source) scanPrimary(ctx context.Context, options *redis.Options, take func(keys []string) error) error {
	options.MaxRetries = 3 // but no long wait, since another server may have taken over
	primary := redis.NewClient(options)
	defer primary.Close()
	for cursor := uint64(0); ; {
		keys, next, err := s.scanPage(ctx, primary, cursor)
		if err != nil {
			return s.setback(err)
		}
		if err := take(keys); err != nil || next == 0 {
			return err
		}
		cursor = next
	}
}

// lacks gives those of keys that the server does not have.
func (s *server) lacks(ctx context.Context, keys []string) (missing []string, _ error) {
	r := &reading{server: s}
	for _, key := range keys {
		keyReader{key, new(value), r}.ask(command{"EXISTS", key}, func(_ keyReader, reply any) {
			if number(reply) == 0 {
				missing = append(missing, key)
			}
		})
	}
	err := r.run(ctx)
	return missing, err
}

func (s *source) lacks(ctx context.Context, keys []string) ([]string, error) {
	if !s.clustered && s.Exists(ctx, keys...).Val() == int64(len(keys)) {
		return nil, nil
	}
	return s.server.lacks(ctx, keys)
}
