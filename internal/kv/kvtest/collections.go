package kvtest

import (
	"fmt"
	"slices"
	"strings"
)

// CollectionTemplates are as Templates, for the kinds that are kept in a tree.
var CollectionTemplates = []string{
	"ZADD zset flag? flag? score member", "ZADD zset flag? score member score member", "ZADD zset manyscored", "ZADD zset manyscored",
	"ZADD {t}lex 0 member 0 member", "ZADD {t}lex manyunscored", "ZINCRBY zset score member",
	"ZREM zset member member?", "ZREM zset many", "ZCARD zset", "ZSCORE zset member", "ZMSCORE zset member member? member?",
	"ZRANK zset member", "ZREVRANK zset member", "ZPOPMIN zset amount?", "ZPOPMAX zset amount?", "ZMPOP zsets extreme atmost?",
	"ZRANDMEMBER zset", "ZRANDMEMBER zset index WITHSCORES?", "ZSCAN zset 0 match? count?",
	"ZRANGE zset index index REV? WITHSCORES? limit?", "ZRANGE zset index index", "ZRANGE zset bound bound BYSCORE REV? limit? WITHSCORES?",
	"ZRANGE {t}lex edge edge BYLEX REV? limit?", "ZREVRANGE zset index index WITHSCORES?",
	"ZRANGEBYSCORE zset bound bound WITHSCORES? limit?", "ZREVRANGEBYSCORE zset bound bound limit? WITHSCORES?",
	"ZRANGEBYLEX {t}lex edge edge limit?", "ZREVRANGEBYLEX {t}lex edge edge limit?", "ZCOUNT zset bound bound", "ZLEXCOUNT {t}lex edge edge",
	"ZRANGESTORE target zset index index REV?", "ZRANGESTORE target zset bound bound BYSCORE REV? limit?", "ZRANGESTORE target {t}lex edge edge BYLEX",
	"ZREMRANGEBYRANK zset index index", "ZREMRANGEBYSCORE zset bound bound", "ZREMRANGEBYLEX {t}lex edge edge",
	"ZUNION weighed aggregate? WITHSCORES?", "ZINTER weighed aggregate? WITHSCORES?", "ZDIFF zsets WITHSCORES?", "ZINTERCARD zsets enough?",
	"ZUNIONSTORE target weighed aggregate?", "ZINTERSTORE target weighed aggregate?", "ZDIFFSTORE target zsets",

	"GEOADD map condition? CH? point member", "GEOADD map manyplaces", "GEOADD map point member point member",
	"GEOPOS map member? member?", "GEOHASH map member? member?", "GEODIST map member member unit?", "GEOPOS {t}lex member", "ZRANGE map 0 -1 WITHSCORES",
	"GEOSEARCH map centre shape direction? nearest? extras", "GEOSEARCH map shape centre direction extras",
	"GEOSEARCHSTORE maptarget map centre shape direction? nearest?", "GEOSEARCHSTORE {t}distances map centre shape STOREDIST",
	"GEORADIUS map point length unit direction? nearest? extras", "GEORADIUS map point length unit WITHDIST? storing",
	"GEORADIUSBYMEMBER map member length unit direction? extras", "GEORADIUSBYMEMBER map member length unit nearest? storing",
	"GEORADIUS_RO map point length unit direction? extras storing?", "GEORADIUSBYMEMBER_RO map member length unit nearest? extras",

	"SADD set member member?", "SADD set many", "SADD set many", "SREM set member member?", "SREM set many", "SMOVE set set member", "SPOP set amount?",
	"SCARD set", "SISMEMBER set member", "SMISMEMBER set member member?", "SMEMBERS set", "SRANDMEMBER set index?", "SSCAN set 0 match? count?",
	"SUNION set set? set?", "SINTER set set? set?", "SDIFF set set? set?", "SINTERCARD 2 set set enough?",
	"SUNIONSTORE set set set?", "SINTERSTORE set set set?", "SDIFFSTORE set set set?",

	"LPUSH list member member?", "RPUSH list member member?", "LPUSH list many", "RPUSH list many", "LPUSHX list member member?", "RPUSHX list member",
	"LPOP list amount?", "RPOP list amount?", "LMPOP 2 list list side atmost?", "LMOVE list list side side", "RPOPLPUSH list list",
	"LINSERT list beside member member", "LSET list index member", "LREM list index member", "LTRIM list index index",
	"LLEN list", "LINDEX list index", "LRANGE list index index", "LPOS list member position? position?",

	"XADD stream NOMKSTREAM? trim? newid member member", "XADD stream newid member member member member", "XADD stream newid member member",
	"XADD stream newid member member", "XTRIM stream trim", "XDEL stream id id?", "XLEN stream",
	"XRANGE stream idbound idbound atmost?", "XREVRANGE stream idbound idbound atmost?",
	"XREAD atmost? STREAMS stream cursor", "XREAD atmost? STREAMS stream stream cursor cursor",

	"RENAME renamed", "RENAMENX renamed", "COPY renamed REPLACE?", "COPY any {t}a DB 0 REPLACE", "TOUCH any any?",
	"HSET {t}h manyfields", "HRANDFIELD {t}h", "HRANDFIELD {t}h index WITHVALUES?", "HRANDFIELD {t}a",

	"DEL any", "TYPE any", "PEXPIRE any milliseconds", "PERSIST any", "SET {t}a x",
}

// CollectionKeys are those that CollectionTemplates use.
var CollectionKeys = []string{"{t}z1", "{t}z2", "{t}z3", "{t}lex", "{t}g1", "{t}g2", "{t}s1", "{t}s2", "{t}s3", "{t}l1", "{t}l2", "{t}x1", "{t}x2", "{t}h"}

// mostly returns some keys, and now and then one of another kind.
func mostly(keys ...string) []string { return append(slices.Repeat(keys, 6), "{t}a") }

// phrases are fillers that are templates themselves.
var phrases = map[string][]string{
	"any":  CollectionKeys,
	"zset": append(mostly("{t}z1", "{t}z2", "{t}z3"), "{t}s1"), "target": {"{t}z1", "{t}z2", "{t}z3", "{t}z3", "{t}z3", "{t}a"},
	"map": append(slices.Repeat([]string{"{t}g1", "{t}g2"}, 6), "{t}h"), "maptarget": {"{t}g2"}, "set": mostly("{t}s1", "{t}s2", "{t}s3"), "list": mostly("{t}l1", "{t}l2"),
	"stream":  mostly("{t}x1", "{t}x2"),
	"renamed": {"{t}z1 zset", "{t}g1 {t}g2", "{t}s1 {t}s2", "{t}l1 list", "{t}x1 stream", "{t}h {t}a"},
	"trim":    {"MAXLEN amount", "MAXLEN = 300", "MINID id", "MAXLEN ~ 100000 LIMIT amount", "MAXLEN 1000 LIMIT 1"},
	"idbound": {"-", "+", "-", "+", "id", "pastid"}, "cursor": {"$", "0", "id", "id", "id"},
	"zsets":     {"1 zset", "2 zset zset", "3 zset set zset"},
	"weighed":   {"zsets", "2 zset zset WEIGHTS score score", "3 zset set zset WEIGHTS score score score"},
	"aggregate": {"AGGREGATE SUM", "AGGREGATE Min", "AGGREGATE MAX"},
	"flag":      {"NX", "XX", "GT", "Lt", "CH", "INCR"},
	"extreme":   {"MIN", "Max"}, "side": {"LEFT", "Right"}, "beside": {"BEFORE", "After"},
	"amount": {"0", "1", "2", "3", "40", "1000", "-1"},
	"index":  {"0", "0", "1", "2", "5", "70", "200", "-1", "-1", "-1", "-2", "-3", "-70", "-1000", "1000"},
	"atmost": {"COUNT amount"}, "enough": {"LIMIT amount"}, "limit": {"LIMIT index index"},
	"position":  {"RANK index", "COUNT amount", "MAXLEN amount"},
	"unit":      {"M", "KM", "Km", "FT", "MI"},
	"length":    {"0", "0.5", "3", "20", "150.5", "3000"},
	"centre":    {"FROMMEMBER member", "FROMLONLAT point"},
	"shape":     {"BYRADIUS length unit", "BYBOX length length unit"},
	"direction": {"ASC", "DESC"},
	"nearest":   {"COUNT 1", "COUNT 5", "COUNT amount", "COUNT 100000 ANY"},
	"extras":    {"WITHDIST? WITHCOORD? WITHHASH?"},
	"storing":   {"STORE maptarget", "STOREDIST {t}distances"},
}

// makers are fillers that are worked out.
var makers = map[string]func(w *Workload) []string{
	"member": (*Workload).member,
	"score":  (*Workload).score,
	"point":  (*Workload).point,
	"bound": func(w *Workload) []string {
		return []string{w.Pick([]string{"-inf", "+inf", w.score()[0], "(" + w.score()[0]})}
	},
	"edge": func(w *Workload) []string {
		return []string{w.Pick([]string{"-", "+", "[" + w.member()[0], "(" + w.member()[0]})}
	},
	"manyfields": func(w *Workload) []string { return w.many(w.member) },
	"id":         func(w *Workload) []string { return []string{w.streamID(w.IntN(w.streamTime + 1))} },
	"pastid":     func(w *Workload) []string { return []string{"(" + w.streamID(w.IntN(w.streamTime+1))} },
	"newid": func(w *Workload) []string {
		w.streamTime += w.IntN(2)
		return []string{w.Pick([]string{w.streamID(w.streamTime), fmt.Sprint(w.streamTime, "-*")})}
	},
	"many": func(w *Workload) []string { return w.many(func() []string { return nil }) },
	"manyscored": func(w *Workload) []string {
		return w.many(func() []string { return []string{fmt.Sprint(float64(w.IntN(400)-200) / 10)} })
	},
	"manyunscored": func(w *Workload) []string { return w.many(func() []string { return []string{"0"} }) },
	"manyplaces":   func(w *Workload) []string { return w.many(w.point) },
}

func (w *Workload) member() []string {
	if !w.LargeCollections || w.IntN(4) == 0 {
		return []string{w.Pick([]string{"a", "b", "ab", "c", "", "1", "-7", "a\x00", "\xff\r\n"})}
	}
	padding := 0
	if w.IntN(10) == 0 {
		padding = []int{55, 246, 254, 600}[w.IntN(4)] // around the sizes at which a page, and a row's name, hold only a part
	}
	return []string{fmt.Sprint(strings.Repeat("m", padding), w.IntN(400))}
}

func (w *Workload) score() []string {
	if w.IntN(4) == 0 {
		return []string{w.Pick([]string{"inf", "-inf", "+Infinity", "1e308", "1e17", "-1e16", "5e-324", "1e-5", "0x1f", "0x.8p1", ".5", "7.", "+2", "0.1", "1234567.890123456789"})}
	}
	return []string{fmt.Sprint(w.IntN(12) - 4)}
}

func (w *Workload) streamID(time int) string {
	return fmt.Sprint(time, w.Pick([]string{"", "-0", "-1"}))
}

// point is around Lisbon or the date line.
func (w *Workload) point() []string {
	spread := []float64{0.01, 0.2, 3}[w.IntN(3)]
	longitude, latitude := -9.14+spread*w.NormFloat64(), 38.72+spread*w.NormFloat64()
	if w.IntN(5) == 0 {
		longitude, latitude = float64(1-2*w.IntN(2))*(180-spread*w.Float64()), -latitude
	}
	return []string{fmt.Sprint(longitude), fmt.Sprint(latitude)}
}

// many returns members, each after some other words.
func (w *Workload) many(before func() []string) (words []string) {
	count := 1 + w.IntN(6)
	if w.LargeCollections {
		count = 1 + w.IntN(300)
	}
	for range count {
		words = append(append(words, before()...), w.member()...)
	}
	return words
}

// OddArguments are likely to be refused.
var OddArguments = []string{
	"", "x", "0", "-1", "2", "1.5", " 1", "1 ", "(", "[", "nan", "inf", "1e999", "1e-999", "1_0", "0x", "200", "--1",
	"9223372036854775807", "-9223372036854775808", "9223372036854775808", "WITHSCORES", "LIMIT", "COUNT", "REV", "BYSCORE", "ANY", "NX", "WEIGHTS",
}

// CollectionCommand now and then drops, repeats or spoils an argument.
func (w *Workload) CollectionCommand() []string {
	words := w.Expand(w.Pick(CollectionTemplates))
	// Redis promises nothing of BYLEX among scores that differ, nor of the order of places that tie.
	if keepsScores := words[0] == "ZADD" && words[1] == "{t}lex"; len(words) < 3 || keepsScores || words[0] == "PEXPIRE" || w.IntN(6) != 0 {
		return words
	}
	switch i := 2 + w.IntN(len(words)-2); w.IntN(5) {
	case 0:
		return slices.Delete(words, i, i+1)
	case 1:
		return slices.Insert(words, i, words[i])
	case 2:
		return append(words, w.Pick(OddArguments))
	default:
		words[i] = w.Pick(OddArguments)
		return words
	}
}
