package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
)

// The import compares only what it knows to ask for, so it cannot see what an unknown release, module or command
// has stored. It therefore lists what it knows, and verifies no source that shows anything else.

// newestReleases has the last major and minor version that was tried, by the field of INFO that gives it.
var newestReleases = map[string][]int{"redis_version": {8, 8}, "valkey_version": {9, 1}}

// knownModules keep their data in keys of their own types, which are listed, or in indexes that can be rebuilt.
var knownModules = strings.Fields("bf json lua ReJSON search timeseries vectorset")

// An effect is what a command may do to a server's data.
type effect struct {
	drops   bool // it may drop keys that it does not name, or hide that another command did
	unknown bool // it may store what the import cannot see
}

// These are the commands that the newest releases mark as writes or as for administrators, and the import's commonest reads. A name
// also stands for those of its subcommands that are not listed. Giving a slot away by hand drops its keys.
const (
	droppingCommands = `flushall flushdb swapdb sflush trimslots debug config|resetstat cluster|flushslot cluster|reset cluster|setslot
		cluster|addslots cluster|addslotsrange cluster|delslots cluster|delslotsrange cluster|flushslots cluster|bumpepoch cluster|set-config-epoch`

	ordinaryCommands = `copy del delex delifeq expire expireat migrate move persist pexpire pexpireat rename renamenx restore restore-asking sort unlink
		append decr decrby getdel getex getset incr incrby incrbyfloat increx mset msetex msetnx psetex set setex setnx setrange
		bitfield bitop setbit pfadd pfdebug pfmerge pfselftest geoadd georadius georadiusbymember geosearchstore
		hdel hexpire hexpireat hgetdel hgetex hincrby hincrbyfloat hmset hpersist hpexpire hpexpireat hset hsetex hsetnx
		blmove blmpop blpop brpop brpoplpush linsert lmove lmpop lpop lpush lpushx lrem lset ltrim rpop rpoplpush rpush rpushx
		sadd sdiffstore sinterstore smove spop srem sunionstore
		bzmpop bzpopmax bzpopmin zadd zdiffstore zincrby zinterstore zmpop zpopmax zpopmin zrangestore
		zrem zremrangebylex zremrangebyrank zremrangebyscore zunionstore
		xack xackdel xadd xautoclaim xcfgset xclaim xdel xdelex xgroup xidmprecord xnack xreadgroup xsetid xtrim
		ardel ardelrange arinsert armset arring arseek arset vadd vrem vsetattr
		exists get hscan info pexpiretime scan sscan type zscan
		acl client commandlog config function hotkeys latency module monitor slowlog
		bgrewriteaof bgsave failover psync replconf replicaof save shutdown slaveof sync
		cluster|count-failure-reports cluster|failover cluster|forget cluster|meet cluster|replicas cluster|replicate cluster|saveconfig cluster|slaves
		cluster|cancelslotmigrations cluster|getslotmigrations cluster|migrateslots cluster|migration cluster|syncslots`
)

var knownEffects = func() map[string]effect {
	effects := map[string]effect{}
	for name := range strings.FieldsSeq(ordinaryCommands) {
		effects[name] = effect{}
	}
	for name := range strings.FieldsSeq(droppingCommands) {
		effects[name] = effect{drops: true}
	}
	return effects
}()

// effectOf takes a command's name in small letters. If that is not listed, it goes by the server's own description.
func (s *source) effectOf(ctx context.Context, server *redis.Client, name string) (effect, error) {
	parent, _, _ := strings.Cut(name, "|")
	for _, listed := range []string{name, parent} {
		if e, known := knownEffects[listed]; known {
			return e, nil
		}
	}
	if e, asked := s.effects.Load(name); asked {
		return e.(effect), nil
	}
	rows, err := server.Do(ctx, "COMMAND", "INFO", name).Slice()
	if err != nil {
		return effect{}, fmt.Errorf("COMMAND INFO: %w", err)
	}
	e := describedEffect(array(at(rows, 0)))
	s.effects.Store(name, e)
	return e, nil
}

// describedEffect reads a row of COMMAND INFO. It assumes the worst if there is none, as for a command that was renamed.
func describedEffect(row []any) effect {
	const flags, firstKey, keySpecs = 2, 3, 8
	changes := row == nil || slices.ContainsFunc(texts(at(row, flags)), func(flag string) bool { return flag == "write" || flag == "admin" })
	namesKeys := number(at(row, firstKey)) > 0 || len(array(at(row, keySpecs))) > 0
	return effect{drops: changes && !namesKeys, unknown: changes}
}

// askInfo gives a server's INFO, with a droppedField, and reports all in it that the import does not understand.
func (s *source) askInfo(ctx context.Context, server *redis.Client) (info, error) {
	about, err := parseInfo(server.Info(ctx, "all").Result())
	if err != nil || about.isHoldfast() {
		return about, err
	}
	for _, field := range slices.Sorted(maps.Keys(about)) {
		name, isCommand := strings.CutPrefix(field, "cmdstat_")
		if !isCommand || strings.HasPrefix(about[field], "calls=0,") {
			continue
		}
		e, err := s.effectOf(ctx, server, strings.ToLower(name))
		if err != nil {
			return nil, err
		}
		if e.drops {
			about[droppedField] += "/" + name + ":" + about[field]
		}
		if e.unknown {
			s.report.doubt("the source has run " + strings.ToUpper(strings.ReplaceAll(name, "|", " ")) + ", a command that the import does not know")
		}
	}
	for _, unknown := range about.unknownSoftware() {
		s.report.doubt(unknown)
	}
	return about, nil
}

func (i info) isHoldfast() bool { return i["holdfast_version"] != "" }

// unknownSoftware describes each part of a server that the import does not know.
func (i info) unknownSoftware() (parts []string) {
	for field, version := range i {
		product, isVersion := strings.CutSuffix(field, "_version")
		if !isVersion || product == "gcc" {
			continue
		}
		newest, release := newestReleases[field], make([]int, 2)
		if _, err := fmt.Sscanf(version, "%d.%d", &release[0], &release[1]); err != nil || newest == nil {
			parts = append(parts, fmt.Sprintf("the source is %s %s, a server that the import does not know", product, version))
		} else if slices.Compare(release, newest) > 0 {
			parts = append(parts, fmt.Sprintf("the source is %s %s, and the import knows only up to %d.%d", product, version, newest[0], newest[1]))
		}
	}
	for module := range strings.FieldsSeq(i["module"]) {
		if !slices.Contains(knownModules, module) {
			parts = append(parts, "the source has "+module+", a module that the import does not know")
		}
	}
	if !i.keepsHistory() || i["rdb_changes_since_last_save"] == "" {
		parts = append(parts, "the source's INFO does not count its commands and its writes")
	}
	return parts
}
