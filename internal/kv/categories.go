package kv

import (
	"slices"
	"strings"
	"sync"
)

// categories are Valkey's, with the commands that a connection answers itself. Whatever is not fast is slow.
var categories = map[string]string{
	"admin":    `client|kill client|list config|get config|set slowlog|explain slowlog|get slowlog|len slowlog|reset`,
	"blocking": `blmove blmpop blpop brpop brpoplpush bzmpop bzpopmax bzpopmin xread xreadgroup`,
	"connection": `auth client|getname client|id client|info client|kill client|list client|setinfo client|setname client|tracking command
		command|count command|docs command|getkeys command|info command|list echo hello ping quit readonly readwrite reset select`,
	"dangerous": `client|kill client|list config|get config|set flushall flushdb info keys restore slowlog|explain slowlog|get slowlog|len
		slowlog|reset`,
	"fast": `append auth bzpopmax bzpopmin dbsize decr decrby delex delifeq discard echo exists expire expireat expiretime get getdel getex
		getset hdel hello hexists hexpire hexpireat hexpiretime hget hgetdel hgetex hincrby hincrbyfloat hlen hmget hmset hpersist
		hpexpire hpexpireat hpexpiretime hpttl hset hsetex hsetnx hstrlen httl incr incrby incrbyfloat llen lpop lpush lpushx mget multi
		persist pexpire pexpireat pexpiretime ping pttl publish quit readonly readwrite renamenx reset rpop rpush rpushx sadd scard select
		setnx sismember smismember smove spop spublish srem strlen time touch ttl type unlink unwatch watch xack xackdel xadd xautoclaim
		xclaim xdel xlen xsetid zadd zcard zcount zincrby zlexcount zmscore zpopmax zpopmin zrank zrem zrevrank zscore`,
	"geo": `geoadd geodist geohash geopos georadius georadius_ro georadiusbymember georadiusbymember_ro geosearch geosearchstore`,
	"hash": `hdel hexists hexpire hexpireat hexpiretime hget hgetall hgetdel hgetex hincrby hincrbyfloat hkeys hlen hmget hmset hpersist
		hpexpire hpexpireat hpexpiretime hpttl hrandfield hscan hset hsetex hsetnx hstrlen httl hvals`,
	"keyspace": `copy dbsize del dump exists expire expireat expiretime flushall flushdb keys object|encoding object|freq object|help
		object|idletime object|refcount persist pexpire pexpireat pexpiretime pttl randomkey rename renamenx restore scan touch ttl type
		unlink`,
	"list": `blmove blmpop blpop brpop brpoplpush lindex linsert llen lmove lmpop lpop lpos lpush lpushx lrange lrem lset ltrim rpop rpoplpush
		rpush rpushx`,
	"pubsub": `psubscribe publish pubsub|channels pubsub|numpat pubsub|numsub pubsub|shardchannels pubsub|shardnumsub punsubscribe spublish
		ssubscribe subscribe sunsubscribe unsubscribe`,
	"read": `dbsize dump exists expiretime geodist geohash geopos georadius_ro georadiusbymember_ro geosearch get getrange hexists hexpiretime
		hget hgetall hkeys hlen hmget hpexpiretime hpttl hrandfield hscan hstrlen httl hvals keys lindex llen lpos lrange memory|usage
		mget object|encoding object|freq object|idletime object|refcount pexpiretime pttl randomkey scan scard sdiff sinter sintercard
		sismember smembers smismember srandmember sscan strlen sunion touch ttl type xconsumers xinfo|consumers xinfo|groups xinfo|stream
		xlen xpending xrange xread xrevrange zcard zcount zdiff zinter zintercard zlexcount zmscore zrandmember zrange zrangebylex
		zrangebyscore zrank zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion`,
	"scripting": `eval eval_ro evalsha evalsha_ro script|debug script|exists script|flush script|help script|kill script|load`,
	"set": `sadd scard sdiff sdiffstore sinter sintercard sinterstore sismember smembers smismember smove spop srandmember srem sscan sunion
		sunionstore`,
	"sortedset": `bzmpop bzpopmax bzpopmin zadd zcard zcount zdiff zdiffstore zincrby zinter zintercard zinterstore zlexcount zmpop zmscore zpopmax
		zpopmin zrandmember zrange zrangebylex zrangebyscore zrangestore zrank zrem zremrangebylex zremrangebyrank zremrangebyscore
		zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion zunionstore`,
	"stream": `xack xackdel xadd xautoclaim xclaim xconsumers xdel xgroup|create xgroup|createconsumer xgroup|delconsumer xgroup|destroy
		xgroup|help xgroup|setid xinfo|consumers xinfo|groups xinfo|help xinfo|stream xlen xpending xrange xread xreadgroup xrevrange
		xsetid xtrim`,
	"string": `append decr decrby delex delifeq get getdel getex getrange getset incr incrby incrbyfloat mcas mget mset msetex msetnx psetex set
		setex setnx setrange strlen`,
	"transaction": `discard exec multi unwatch watch`,
	"write": `append blmove blmpop blpop brpop brpoplpush bzmpop bzpopmax bzpopmin copy decr decrby del delex delifeq expire expireat flushall
		flushdb geoadd georadius georadiusbymember geosearchstore getdel getex getset hdel hexpire hexpireat hgetdel hgetex hincrby
		hincrbyfloat hmset hpersist hpexpire hpexpireat hset hsetex hsetnx incr incrby incrbyfloat linsert lmove lmpop lpop lpush lpushx
		lrem lset ltrim mcas mset msetex msetnx persist pexpire pexpireat psetex rename renamenx restore rpop rpoplpush rpush rpushx sadd
		sdiffstore set setex setnx setrange sinterstore smove spop srem sunionstore unlink xack xackdel xadd xautoclaim xclaim xdel
		xgroup|create xgroup|createconsumer xgroup|delconsumer xgroup|destroy xgroup|setid xreadgroup xsetid xtrim zadd zdiffstore zincrby
		zinterstore zmpop zpopmax zpopmin zrangestore zrem zremrangebylex zremrangebyrank zremrangebyscore zunionstore`,
	"slow": `acl acl|whoami client cluster cluster|info cluster|keyslot cluster|myid cluster|nodes cluster|shards cluster|slots config memory
		memory|doctor memory|help memory|malloc-stats memory|purge memory|stats object pubsub script slowlog xgroup xinfo`, // those that have no other
	"bitmap": "", "hyperloglog": "",
}

// ruledCommands lists what a rule can name: commands, and subcommands as in "client|kill".
var ruledCommands = sync.OnceValue(func() (names []string) {
	for _, members := range categories {
		names = append(names, strings.Fields(members)...)
	}
	for name := range specsByName {
		names = append(names, name)
	}
	slices.Sort(names)
	return slices.Compact(names)
})

// IsCategorized reports whether rules can name a command. One that they cannot is allowed only by +@all.
func IsCategorized(name string) bool { return slices.Contains(ruledCommands(), name) }

// commandsOf returns those of a category, and whether there is one of that name.
func commandsOf(category string) (names []string, exists bool) {
	if category == "slow" {
		fast := strings.Fields(categories["fast"])
		return slices.DeleteFunc(slices.Clone(ruledCommands()), func(name string) bool { return slices.Contains(fast, name) }), true
	}
	members, exists := categories[category]
	return strings.Fields(members), exists
}

// access is what a command does with a key, or what a pattern allows. A command that needs neither
// only shows that the key is there, or its size, and any pattern that matches will do.
type access uint8

const (
	toRead access = 1 << iota
	toWrite
)

// keyAccess has what a command needs of its first key, and of the others, unless that is to read for a read, and both
// for a write. Replicas judge a script's commands by it, so a command's entry can change only with a level.
var keyAccess = func() map[string][2]access {
	all := map[string][2]access{}
	for needs, names := range map[[2]access]string{
		{}: `exists hexists hlen hstrlen llen memory object scard sismember strlen touch type watch xlen zcard`,
		{toWrite, toWrite}: `append del delex delifeq expire expireat geoadd hdel hexpire hexpireat hmset hpersist hpexpire hpexpireat hset
			hsetex hsetnx linsert lpush lpushx lrem lset ltrim mset msetex msetnx persist pexpire pexpireat psetex restore rpush rpushx
			sadd set setex setnx setrange srem unlink xack xackdel xadd xdel xgroup xsetid xtrim zadd zrem zremrangebylex
			zremrangebyrank zremrangebyscore`,
		{toRead | toWrite, toWrite}: `blmove brpoplpush lmove rename renamenx rpoplpush smove`,
		{toRead, toWrite}:           `copy georadius georadiusbymember`,
		{toWrite, toRead}:           `geosearchstore sdiffstore sinterstore sunionstore zdiffstore zinterstore zrangestore zunionstore`,
		{toRead, toRead}:            `xreadgroup`,
	} {
		for _, name := range strings.Fields(names) {
			all[name] = needs
		}
	}
	return all
}()

func (s *Spec) keyAccess(args [][]byte) [2]access {
	needs, listed := keyAccess[s.Name]
	switch {
	case listed && (s.Name != "set" || !slices.ContainsFunc(args[3:], func(arg []byte) bool { return is(arg, "get") })):
		return needs
	case s.Write:
		return [2]access{toRead | toWrite, toRead | toWrite}
	}
	return [2]access{toRead, toRead}
}
