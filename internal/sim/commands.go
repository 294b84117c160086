package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/rdb"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// The commands that key owners draw from. keyOwner.expand replaces the words in lower case.
var (
	readTemplates = []string{
		"GET string", "GET key", "MGET key key key", "STRLEN string", "GETRANGE string 1 -2", "EXISTS key key", "TYPE key",
		"TTL key", "PTTL key", "EXPIRETIME key", "PEXPIRETIME key",
		"HGET hash field", "HMGET hash field field", "HGETALL hash", "HGETALL key", "HKEYS hash", "HVALS hash", "HLEN hash",
		"HEXISTS hash field", "HSTRLEN hash field", "HSCAN hash 0",
	}
	writeTemplates = []string{
		"SET string value", "SET key value GET", "SET string value NX", "SET string value XX KEEPTTL", "SET string value IFEQ value",
		"SET string value EX seconds", "SETNX string value", "SETEX string seconds value", "PSETEX string milliseconds value",
		"GETSET string value", "GETDEL string", "GETEX string PX milliseconds", "GETEX string PERSIST",
		"MSET string value string value", "MSETNX string value string value",
		"MCAS string value value", "MCAS string value value string value value",
		"APPEND string value", "SETRANGE string 2 value",
		"INCR counter", "INCR key", "INCRBY counter number", "DECR counter", "DECRBY counter number", "INCRBYFLOAT string 0.5",
		"DEL key key", "UNLINK key", "DELEX string IFNE value", "DELIFEQ string value",
		"EXPIRE key seconds", "PEXPIRE key milliseconds GT", "EXPIREAT key seconds LT", "PEXPIREAT key milliseconds", "PEXPIREAT key 1",
		"PERSIST key",
		"HSET hash field value field value", "HSET key field value", "HMSET hash field value", "HSETNX hash field value",
		"HDEL hash field field", "HINCRBY hash count number", "HINCRBYFLOAT hash field 0.25",
	}
)

// These are drawn only in a cluster that was founded at the fourth level. One that draws at random
// takes every member, since a model cannot know which it would pick.
var (
	collectionReads = []string{
		"ZCARD zset", "ZSCORE zset member", "ZMSCORE zset member member", "ZRANK zset member", "ZREVRANK zset member", "ZRANDMEMBER zset 100",
		"ZSCAN zset 0", "ZRANGE zset 0 -1 WITHSCORES", "ZREVRANGE zset 0 1", "ZRANGEBYSCORE zset number +inf", "ZREVRANGEBYSCORE zset number 0",
		"ZRANGEBYLEX zset - +", "ZREVRANGEBYLEX zset + [b", "ZCOUNT zset 0 number", "ZLEXCOUNT zset (a +",
		"ZUNION 2 zset set", "ZINTER 2 zset zset WITHSCORES", "ZDIFF 2 zset set", "ZINTERCARD 2 zset set",
		"GEOPOS zset member", "GEOHASH zset member", "GEODIST zset member member", "GEOSEARCH zset FROMLONLAT number 40 BYRADIUS 5000 km ASC COUNT 1",
		"GEORADIUS_RO zset number 40 5000 km WITHDIST", "GEORADIUSBYMEMBER_RO zset member 5000 km",
		"SCARD set", "SISMEMBER set member", "SMISMEMBER set member member", "SMEMBERS set", "SRANDMEMBER set 100", "SSCAN set 0",
		"SUNION set set", "SINTER set set", "SDIFF set set", "SINTERCARD 2 set set",
		"LLEN list", "LINDEX list -1", "LRANGE list 0 -1", "LPOS list member",
		"XLEN stream", "XRANGE stream - +", "XREVRANGE stream + number COUNT 2", "XREAD STREAMS stream stream 0 number",
		"XPENDING stream g", "XINFO GROUPS stream",
		"HTTL hash FIELDS 1 field", "HPTTL hash FIELDS 1 field", "HEXPIRETIME hash FIELDS 1 field", "HPEXPIRETIME hash FIELDS 1 field",
		"TOUCH collection key", "OBJECT ENCODING collection", "MEMORY USAGE absent", "HRANDFIELD hash 100 WITHVALUES",
	}
	collectionWrites = []string{
		"ZADD zset number member number member", "ZADD zset GT CH number member", "ZADD key number member", "ZINCRBY zset 0.1 member",
		"ZREM zset member", "ZPOPMIN zset", "ZPOPMAX zset 1", "ZMPOP 2 zset zset MIN", "ZRANGESTORE zset zset 0 2",
		"ZREMRANGEBYRANK zset 2 3", "ZREMRANGEBYSCORE zset 0 10", "ZREMRANGEBYLEX zset [a (b",
		"ZUNIONSTORE zset 2 zset set", "ZINTERSTORE zset 2 zset zset", "ZDIFFSTORE zset 2 zset set",
		"GEOADD zset number 40 member number 41 member", "GEOSEARCHSTORE zset zset FROMLONLAT number 40 BYBOX 9000 900 km STOREDIST",
		"GEORADIUS zset number 40 5000 km STORE zset", "GEORADIUSBYMEMBER zset member 5000 km COUNT 2",
		"SADD set member member", "SADD set member", "SREM set member", "SMOVE set set member", "SPOP set 100",
		"SUNIONSTORE set set set", "SINTERSTORE set set set", "SDIFFSTORE set set set",
		"LPUSH list member member", "RPUSH list member member", "LPUSHX list member", "RPUSHX list member", "LPOP list", "RPOP list 2",
		"LMPOP 2 list list LEFT", "LMOVE list list LEFT RIGHT", "RPOPLPUSH list list", "LINSERT list AFTER member member", "LSET list 1 member",
		"LREM list 1 member", "LTRIM list 0 3",
		"XADD stream number member value", "XADD stream MAXLEN 3 200-* member value", "XTRIM stream MINID number", "XDEL stream 200-1",
		"XGROUP CREATE stream g 0 MKSTREAM", "XREADGROUP GROUP g member STREAMS stream >", "XACK stream g 200-0", "XSETID stream 200-9",
		"XCLAIM stream g member 0 200-0 FORCE", "XAUTOCLAIM stream g member 0 -",
		"HEXPIRE hash 2000000000 FIELDS 1 field", "HPEXPIRE hash 3000000000000 NX FIELDS 1 field", "HPERSIST hash FIELDS 1 field",
		"HEXPIREAT hash 8000000000 FIELDS 2 field field", "HPEXPIREAT hash number FIELDS 1 field",
		"RENAME zset zset", "RENAMENX list list", "COPY set set REPLACE", "DEL collection", "EXPIRE collection seconds",
	}
)

// sixthReads came with the sixth level. A model cannot know how long a consumer has been idle, so none is listed.
var sixthReads = []string{"XCONSUMERS stream g 0 0"}

// combinedWrites came with that level too. They are drawn only if Clients.Combines is set.
var combinedWrites = []string{
	"HSETEX hash EX 2000000000 FIELDS 2 field value field value", "HSETEX hash FNX KEEPTTL FIELDS 1 field value", "HGETEX hash PERSIST FIELDS 1 field",
	"HGETEX hash EXAT 8000000000 FIELDS 2 field field", "HGETDEL hash FIELDS 2 field field", "MSETEX 2 string value string value EX seconds",
	"XACKDEL stream g ACKED IDS 2 200-0 200-1", "GEOSEARCHSTORE zset zset BYPOLYGON 3 0 30 100 30 number 50",
	"EVAL return(redis.call('restore',KEYS[2],0,redis.call('dump',KEYS[1]),'replace')) 2 zset zset", "RESTORE list 0 payload REPLACE",
}

func (s *keyOwner) laterWrites() []string {
	if !s.Combines {
		return collectionWrites
	}
	return slices.Concat(collectionWrites, combinedWrites)
}

func (s *keyOwner) laterReads() []string {
	if s.cluster.options.Level < level.Sixth {
		return collectionReads
	}
	if s.Combines {
		return slices.Concat(collectionReads, sixthReads, []string{"DUMP list", "DUMP zset"})
	}
	return slices.Concat(collectionReads, sixthReads)
}

var collectionKeys = []string{"zset1", "zset2", "set1", "set2", "list1", "list2", "stream1", "stream2"}

// longMember gives even a collection of one member rows in the store.
var longMember = strings.Repeat("m", 300)

func (s *keyOwner) hasCollections() bool { return s.cluster.options.Level >= level.Fourth }

// readCollection reads all of a key, whichever kind of collection it is.
func readCollection(key string) [][]string {
	return [][]string{{"ZRANGE", key, "0", "-1", "WITHSCORES"}, {"SMEMBERS", key}, {"LRANGE", key, "0", "-1"}, {"XRANGE", key, "-", "+"}}
}

// ownedKeys are named for what they mostly hold. Any of them may get the wrong type.
var ownedKeys = []string{"string", "text", "counter", "hash"}

// An owner's keys never expire, since a model cannot know when they would. Their TTLs
// differ by far more than any clock errs, so the replies show which command set them.
const (
	ttlStepSeconds = 1_000_000_000
	timeTolerance  = 100_000_000 // in seconds or milliseconds
)

func (s *keyOwner) expand(template string) []string {
	random, args := s.cluster.random, strings.Fields(template)
	for i, word := range args {
		switch word {
		case "key":
			args[i] = s.prefix + pick(random, ownedKeys...)
		case "string":
			args[i] = s.prefix + pick(random, "string", "text")
		case "counter", "hash", "absent": // a size depends on the group's version, which a model cannot know
			args[i] = s.prefix + word
		case "zset", "set", "list", "stream":
			args[i] = s.prefix + word + pick(random, "1", "1", "2")
		case "collection":
			args[i] = s.prefix + pick(random, collectionKeys...)
		case "member":
			args[i] = pick(random, "a", "b", "c", "d", "e", longMember)
		case "field":
			args[i] = pick(random, "a", "b", "c")
		case "value":
			args[i] = pick(random, "", "x", "x", "7", s.token())
		case "number":
			args[i] = strconv.Itoa(1 + random.IntN(100))
		case "payload":
			var list rdb.Writer
			list.Begin(rdb.List, 1)
			list.Add([]byte(s.token()))
			args[i] = string(list.End())
		case "seconds":
			args[i] = strconv.Itoa(s.newTTL())
		case "milliseconds":
			args[i] = strconv.Itoa(s.newTTL() * 1000)
		}
	}
	return args
}

// newTTL returns a number of seconds that the owner has not used before.
func (s *keyOwner) newTTL() int {
	const maxTTLs = 100_000
	s.ttls++
	return ((1+s.cluster.random.IntN(8))*maxTTLs + s.ttls) * ttlStepSeconds
}

// model is an owner's keys as one server would hold them that ran each command once and
// alone. Package kv's tests hold such a server to Redis's answers. A model never changes.
type model struct {
	store    *kv.MemoryStore
	commands uint64
	// between are the states that the pipeline which led here may have passed through, the earliest first.
	between []model
}

// run returns the operation's reply, and the model after it.
func (m model) run(c *Cluster, op operation) (reply string, after model) {
	now, after := birth.UnixMilli(), model{store: m.store.Clone(), commands: m.commands}
	machine, err := kv.Open(after.store, c.Config.IDRetention)
	if err == nil {
		err = machine.Advance(now, 0)
	}
	if op.inArray() {
		reply = fmt.Sprintf("*%d\r\n", len(op.commands))
	}
	for i := 0; i < len(op.commands) && err == nil; i++ {
		request := c.prepare(op.commands[i])
		after.commands++
		request.ID = kv.InternalID(now, 0, after.commands)
		var result kv.Result
		result, err = machine.Apply(&request)
		reply += string(resp.Convert(nil, result.Reply, 3))
	}
	if err != nil {
		panic(err) // a store in memory has no errors
	}
	machine.Save()
	return reply, after
}
