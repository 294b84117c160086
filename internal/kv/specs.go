package kv

import (
	"slices"

	"github.com/tarrow/holdfast/internal/level"
)

// These are the commands of the first level. Each later family has its table beside its handlers.
func init() { register(level.First, slices.Concat(stringSpecs, keySpecs, hashSpecs, groupSpecs)) }

var stringSpecs = []Spec{
	reads("get", 2, get),
	writes("set", -3, set).givingTTL(withRelativeExpiry),
	writes("setnx", 3, setAllIfAbsent),
	writes("setex", 4, setExpiring(inSeconds)).givingTTL(always),
	writes("psetex", 4, setExpiring(inMilliseconds)).givingTTL(always),
	writes("getset", 3, getSet),
	writes("getdel", 2, getDelete).only(Rewrites), // its reply is stored for a while
	writes("getex", -2, getExpire).givingTTL(withRelativeExpiry),
	reads("mget", -2, getAll).keyEvery(1),
	writes("mset", -3, setAll).keyEvery(2),
	writes("msetnx", -3, setAllIfAbsent).keyEvery(2),
	writes("mcas", -4, compareAndSetAll).keyEvery(3).growing(compareAndSetGrowth),

	writes("append", 3, appendString),
	reads("strlen", 2, stringLength),
	reads("getrange", 4, getRange),
	writes("setrange", 4, setRange),
	writes("incr", 2, increment(+1)),
	writes("incrby", 3, increment(+1)),
	writes("decr", 2, increment(-1)),
	writes("decrby", 3, increment(-1)),
	writes("incrbyfloat", 3, incrementFloat),
}

var keySpecs = []Spec{
	writes("del", -2, deleteAll).keyEvery(1).only(Removes),
	writes("unlink", -2, deleteAll).keyEvery(1).only(Removes),
	writes("delex", -2, deleteIf).only(Removes),
	writes("delifeq", 3, deleteIfEqual).only(Removes),
	reads("exists", -2, exists).keyEvery(1),
	reads("type", 2, typeOf),

	writes("expire", -3, expire(inSeconds)).only(Rewrites).givingTTL(always),
	writes("pexpire", -3, expire(inMilliseconds)).only(Rewrites).givingTTL(always),
	writes("expireat", -3, expire(atSecond)).only(Rewrites),
	writes("pexpireat", -3, expire(atMillisecond)).only(Rewrites),
	reads("ttl", 2, timeToLive(inSeconds)),
	reads("pttl", 2, timeToLive(inMilliseconds)),
	reads("expiretime", 2, timeToLive(atSecond)),
	reads("pexpiretime", 2, timeToLive(atMillisecond)),
	writes("persist", 2, persist),

	// Prepare unwraps ONCE, so it never runs as a command.
	writes("once", -4, nil).keyAt(3),
}

var hashSpecs = []Spec{
	writes("hset", -4, hashSet).reading(membersNamed(2, 2)),
	writes("hmset", -4, hashSet).reading(membersNamed(2, 2)),
	writes("hsetnx", 4, hashSetIfAbsent).reading(membersNamed(2, 2)),
	writes("hdel", -3, hashDelete).only(Rewrites).reading(membersNamed(2, 1)),
	writes("hincrby", 4, hashIncrement).reading(membersNamed(2, 2)),
	writes("hincrbyfloat", 4, hashIncrementFloat).reading(membersNamed(2, 2)),
	reads("hget", 3, readHash(hashGet)).reading(membersNamed(2, 2)),
	reads("hmget", -3, readHash(hashGetMany)).reading(membersNamed(2, 1)),
	reads("hgetall", 2, readHash(hashGetAll)).reading(membersFromStart),
	reads("hkeys", 2, readHash(hashNames)).reading(membersFromStart),
	reads("hvals", 2, readHash(hashValues)).reading(membersFromStart),
	reads("hlen", 2, readHash(hashLength)),
	reads("hexists", 3, readHash(hashExists)).reading(membersNamed(2, 2)),
	reads("hstrlen", 3, readHash(hashValueLength)).reading(membersNamed(2, 2)),
	reads("hscan", -3, hashScan).reading(membersFromStart),
}

var groupSpecs = []Spec{
	{Name: "scan", Arity: -2, run: scan},
	{Name: "dbsize", Arity: 1, run: countKeys},
	Spec{Name: "flushall", Arity: -1, Write: true, run: flush}.only(Removes),
}
