package sim

import (
	"crypto/sha1"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/kvtest"
)

// A day is the time from one burst of steps to the next. Steps run before noon, and TTLs and request IDs
// end after it. So twins that take different times over a step still agree on what has expired.
const (
	day  = 8 * time.Second
	noon = day / 2
)

// families stand for hash tags. A variant puts them in one slot, or each in its own.
var families = []string{"{A}", "{B}", "{C}"}

func familyOf(word string) string {
	if i := slices.IndexFunc(families, func(f string) bool { return strings.HasPrefix(word, f) }); i >= 0 {
		return families[i]
	}
	return ""
}

var (
	fieldTemplates = []string{
		"HSET {t}h field value field? value?", "HGETALL {t}h", "HGETDEL {t}h FIELDS 2 field field", "HPERSIST {t}h FIELDS 1 field",
		"HSETEX {t}h expiry? FIELDS 2 field value field value", "HGETEX {t}h expiry? FIELDS 1 field",
		"HEXPIRE {t}h seconds when? FIELDS 1 field", "HPEXPIRE {t}h milliseconds when? FIELDS 2 field field",
		"HEXPIREAT {t}h second FIELDS 1 field", "HPEXPIREAT {t}h millisecond when? FIELDS 1 field",
		"HTTL {t}h FIELDS 2 field field", "HPTTL {t}h FIELDS 1 field", "HEXPIRETIME {t}h FIELDS 1 field", "HPEXPIRETIME {t}h FIELDS 1 field",
	}
	otherKeyTemplates = []string{
		"MSETEX 2 pair pair expiry?", "DUMP any", "OBJECT ENCODING any", "MEMORY USAGE any", "RESTORE key milliseconds payload REPLACE?",
		"RESTORE any 0 payload REPLACE?", "XACKDEL stream team DELREF? IDS 2 lateid id", "XCONSUMERS stream team amount amount",
		"GEOSEARCH map BYPOLYGON 3 point point point direction?", "PUBLISH news value", "SPUBLISH {t}news value",
	}
	// spanningTemplates have each key drawn from a family of its own.
	spanningTemplates = []string{
		"MSET pair pair pair?", "MSET pair pair pair", "MSETNX pair pair", "MGET key key key?", "EXISTS key any key?", "DEL key any?", "UNLINK any key key?",
		"MCAS key value value key value value", "MCAS key empty value key empty value",
	}
	// keylessTemplates may be queued in a transaction.
	keylessTemplates = []string{"PING", "ECHO value", "SELECT 0", "UNWATCH", "EVAL return(redis.call('PUBLISH','news',ARGV[1])) 0 value"}
	// aloneTemplates are lists of commands that make a step by themselves.
	aloneTemplates = []string{
		"SCAN 0 match? COUNT 1000", "SCAN 0", "SCAN 0 COUNT 20 TYPE string", "KEYS pattern", "DBSIZE ALL", "RANDOMKEY",
		"AUTH default default", "HELLO 2", "RESET", "QUIT", "ACL WHOAMI", "CLIENT SETNAME a ; CLIENT GETNAME", "SLOWLOG LEN", "READONLY ; READWRITE",
		"INFO cluster", "COMMAND COUNT", "CONFIG GET databases", "CLUSTER KEYSLOT a", "TIME", "SCRIPT EXISTS a", "PUBSUB NUMSUB news",
		"SUBSCRIBE other ; UNSUBSCRIBE other", "PSUBSCRIBE other* ; PUNSUBSCRIBE", "SSUBSCRIBE {t}other ; SUNSUBSCRIBE",
		"WATCH key ; MULTI ; DEL key ; DISCARD",
	}
	openingTemplates = []string{
		"ZADD {t}z1 manyscored", "ZADD {t}z2 manyscored", "ZADD {t}lex manyunscored", "GEOADD {t}g1 manyplaces", "SADD {t}s1 many", "SADD {t}s2 many",
		"RPUSH {t}l1 many", "XADD {t}x1 newid a b", "XGROUP CREATE {t}x1 g 0", "HSET {t}h a 1 b x c x", "MSET {t}b 1 {t}c x", "HSET {t}ab a 1",
	}
)

// stringPayload is what DUMP gives for the string "10".
const stringPayload = "\x00\xc0\n\n\x00n\x9fWE\x0e\xaec\xbb"

// runAll is the start of a script that runs the commands in ARGV, each of which follows its length.
const runAll = `local at, replies = 1, {}
while at <= #ARGV do
	replies[#replies + 1] = redis.pcall(unpack(ARGV, at + 1, at + ARGV[at]))
	at = at + ARGV[at] + 1
end
`

const (
	scriptThatReplies  = runAll + "return replies"
	scriptThatIsCostly = "for i = 1, 10000 do end " + scriptThatReplies
	scriptThatFails    = runAll + "return redis.error_reply('ERR undone')"
)

// An order is a command, a script or a transaction, with its keys in families.
type order struct {
	words []string // only EXEC, for a transaction
	parts []order  // what the transaction or script runs
	id    string   // for ONCE, which wraps a transaction's first write
}

func (o order) isTransaction() bool { return o.words[0] == "EXEC" }

func (o order) isWrite() bool {
	spec := kv.Lookup([]byte(o.words[0]))
	return spec != nil && spec.Write || slices.ContainsFunc(o.parts, order.isWrite) && o.isTransaction()
}

func (o order) onTheWire() (commands [][]string) {
	if !o.isTransaction() {
		if o.id != "" {
			return [][]string{append([]string{"ONCE", o.id}, o.words...)}
		}
		return [][]string{o.words}
	}
	for _, part := range o.parts {
		if part.isWrite() {
			part.id, o.id = o.id, ""
		}
		commands = append(commands, part.onTheWire()...)
	}
	return slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
}

// keys lists those that the order names, in order.
func (o order) keys() (keys []string) {
	if o.isTransaction() {
		for _, part := range o.parts {
			keys = append(keys, part.keys()...)
		}
		return keys
	}
	spec := kv.Lookup([]byte(o.words[0]))
	if spec == nil || spec.Keys == nil || len(o.words) != spec.Arity && (spec.Arity > 0 || len(o.words) < -spec.Arity) {
		return nil
	}
	list, step, err := spec.Keys(raw(o.words))
	for i := 0; i < len(list) && err == nil; i += step {
		keys = append(keys, string(list[i]))
	}
	return keys
}

// A step is what one connection sends at once, and what other clients do around that.
type step struct {
	node     cluster.NodeID
	orders   []order
	watches  []string // of the first order, which is then a transaction
	meddling []order  // by another client, between the WATCH and the transaction
	watchers []string // keys that bystanders watch throughout
	sleeper  []string // a blocking pop, which a client sends beforehand
	night    bool     // the rest of the day passes
}

// keys lists those that the step may change, each once.
func (s step) keys() (keys []string) {
	for _, o := range slices.Concat(s.meddling, s.orders) {
		keys = append(keys, o.keys()...)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// stepDrawer draws steps. It knows nothing of any cluster but the day.
type stepDrawer struct {
	*kvtest.Workload
	nodes  int
	dawn   time.Time
	serial int
	large  bool
	sent   []order // under ONCE
	homes  map[string]string
}

func newStepDrawer(seed uint64, nodes int) *stepDrawer {
	d := &stepDrawer{Workload: kvtest.NewWorkload(seed, nil), nodes: nodes, dawn: birth, homes: map[string]string{}}
	d.large, d.LongField, d.LongValue = d.IntN(3) == 0, strings.Repeat("n", 300), strings.Repeat("v", 5000)
	d.Overrides = map[string]func() string{
		"seconds":      func() string { return fmt.Sprint(int(d.lifetime().Seconds())) },
		"milliseconds": func() string { return fmt.Sprint(d.lifetime().Milliseconds()) },
		"second":       func() string { return fmt.Sprint(d.dawn.Add(d.lifetime()).Unix()) },
		"millisecond":  func() string { return fmt.Sprint(d.dawn.Add(d.lifetime()).UnixMilli()) },
		"timeout":      func() string { return "0.01" },
		"payload":      func() string { return stringPayload },
	}
	return d
}

func (d *stepDrawer) lifetime() time.Duration {
	return pick(d.Rand, noon, noon, noon, noon, day+noon, day+noon, 2*day+noon, -day)
}

// setApart gives a relative TTL with GT or LT a day of its own, since twins may disagree on which of two nearly equal ones is later.
func (d *stepDrawer) setApart(words []string) {
	compares := slices.ContainsFunc(words, func(word string) bool { return strings.EqualFold(word, "GT") || strings.EqualFold(word, "LT") })
	if compares && strings.HasSuffix(words[0], "EXPIRE") && words[2][0] != '-' {
		d.serial++
		words[2] = fmt.Sprint(int((time.Duration(100+d.serial*61%1009)*day + noon).Seconds()))
		if strings.HasSuffix(words[0], "PEXPIRE") {
			words[2] += "000"
		}
	}
}

func (d *stepDrawer) family() string { return d.Pick(families) }

// inFamilies gives each key of a command a family.
func inFamilies(words []string, family func() string) order {
	for i, word := range words {
		if name, isKey := strings.CutPrefix(word, "{t}"); isKey {
			words[i] = family() + name
		}
	}
	return order{words: words}
}

func (d *stepDrawer) fill(template, family string) order {
	return inFamilies(d.Expand(template), func() string { return family })
}

// command draws one whose keys are of one family.
func (d *stepDrawer) command(family string) order {
	d.LargeHashes, d.LargeCollections = d.large, d.large && d.IntN(8) == 0
	var words []string
	switch choice := d.IntN(20); {
	case choice < 7:
		words = d.Command()
	case choice < 14:
		words = d.CollectionCommand()
	default:
		words = d.Expand(d.Pick(pick(d.Rand, fieldTemplates, fieldTemplates, otherKeyTemplates, kvtest.TimeTemplates, kvtest.GroupTemplates, kvtest.BlockingTemplates)))
	}
	if d.large && d.IntN(60) == 0 { // around the most that a slot lends, and the size that makes a change costly
		words = d.Expand("SETRANGE key " + d.Pick([]string{"30000", "65530", "140000"}) + " value")
	}
	if words[0] == "SPOP" { // what it draws would make the twins' data differ
		words = d.Expand("SPOP set " + d.Pick([]string{"0", "-1", "100000"}))
	}
	d.setApart(words)
	o := inFamilies(words, func() string { return family })
	if slices.ContainsFunc(o.keys(), func(key string) bool { return familyOf(key) == "" }) {
		return d.command(family)
	}
	return o
}

func (d *stepDrawer) commands(most int, family func() string) (parts []order) {
	for range 1 + d.IntN(most) {
		if d.IntN(5) == 0 {
			parts = append(parts, inFamilies(d.Expand(d.Pick(spanningTemplates)), family))
		} else {
			parts = append(parts, d.command(family()))
		}
	}
	return parts
}

func (d *stepDrawer) script(family func() string) order {
	parts, source := d.commands(3, family), pick(d.Rand, scriptThatReplies, scriptThatReplies, scriptThatReplies, scriptThatFails, scriptThatIsCostly)
	var keys, args []string
	for _, part := range parts {
		keys, args = append(keys, part.keys()...), append(append(args, fmt.Sprint(len(part.words))), part.words...)
	}
	name := pick(d.Rand, "EVAL", "EVAL", "EVAL", "EVAL", "EVALSHA", "EVALSHA", "EVAL_RO", "EVALSHA_RO")
	if strings.HasPrefix(name, "EVALSHA") {
		source = fmt.Sprintf("%x", sha1.Sum([]byte(pick(d.Rand, source, source, source, "one that no node has"))))
	}
	return order{words: slices.Concat([]string{name, source, fmt.Sprint(len(keys))}, keys, args), parts: parts}
}

func (d *stepDrawer) transaction(family func() string) order {
	o := order{words: []string{"EXEC"}}
	for range 1 + d.IntN(3) {
		switch d.IntN(12) {
		case 0:
			o.parts = append(o.parts, d.script(family))
		case 1:
			o.parts = append(o.parts, d.fill(d.Pick(keylessTemplates), ""))
		default:
			o.parts = append(o.parts, d.commands(2, family)...)
		}
	}
	return o
}

// newID is new, old, about to expire, long expired, or dated far ahead.
func (d *stepDrawer) newID() string {
	const retention = cluster.DefaultIDRetention
	age := pick(d.Rand, 0, 0, 0, retention/2, retention/2, retention-noon, d.hours())
	if d.IntN(40) == 0 {
		age = -time.Hour
	}
	return d.idAged(age)
}

func (d *stepDrawer) hours() time.Duration { return time.Duration(1+d.IntN(100)) * time.Hour }

func (d *stepDrawer) idAged(age time.Duration) string {
	d.serial++
	return idDated(d.dawn.Add(-age), d.serial)
}

// perhapsOnce may give an order an ID, whose home is the given key's slot, or else its own first key's.
func (d *stepDrawer) perhapsOnce(o order, percent int, watched ...string) order {
	if o.isWrite() && d.IntN(100) < percent {
		o.id = d.newID()
		d.sent = append(d.sent, o)
		if keys := append(watched, o.keys()...); len(keys) > 0 {
			d.homes[o.id] = familyOf(keys[0])
		}
	}
	return o
}

// resend repeats a recent order, with no WATCH, or settles its ID.
func (d *stepDrawer) resend() order {
	o := pick(d.Rand, d.sent[max(0, len(d.sent)-pick(d.Rand, 1, 3, 20)):]...)
	if home := d.homes[o.id]; home != "" && d.IntN(5) == 0 {
		return order{words: []string{"DEL", home + "unused"}, id: o.id}
	}
	return o
}

func (d *stepDrawer) order(family func() string) order {
	switch choice := d.IntN(10); {
	case choice < 2 && len(d.sent) > 0:
		return d.resend()
	case choice < 5:
		return d.perhapsOnce(d.transaction(family), 30)
	case choice < 7:
		return d.perhapsOnce(d.script(family), 30)
	}
	return d.perhapsOnce(d.commands(1, family)[0], 30)
}

func (d *stepDrawer) anyKey(family string) string {
	return d.fill(d.Pick([]string{"key", "any"}), family).words[0]
}

func (d *stepDrawer) watchedStep() step {
	transaction := d.transaction(d.family)
	watched := d.Pick(append(transaction.keys(), d.anyKey(d.family())))
	s := step{watches: []string{watched, d.anyKey(familyOf(watched))}, orders: []order{d.perhapsOnce(transaction, 60, watched)}}
	if d.IntN(3) == 0 {
		s.meddling = []order{{words: pick(d.Rand, []string{"SET", watched, "1"}, []string{"DEL", watched}, []string{"PERSIST", watched})}}
	}
	if s.orders[0].id != "" && d.IntN(2) == 0 {
		s.orders = append(s.orders, s.orders[0])
	}
	return s
}

// backlogStep is a pipeline for one slot, and so one entry, from a client that has been away for hours.
func (d *stepDrawer) backlogStep(family string) (s step) {
	for range d.IntN(3) {
		o := d.fill("INCR key", family)
		o.id = d.idAged(d.hours())
		s.orders = append(s.orders, o)
	}
	for range 2 + d.IntN(5) {
		o := d.command(family)
		if d.IntN(8) == 0 {
			o = d.script(func() string { return family })
		}
		s.orders = append(s.orders, d.perhapsOnce(o, 90))
	}
	return s
}

// wakingStep pushes to a key that a client waits for.
func (d *stepDrawer) wakingStep() step {
	family := d.family()
	orders := d.list(d.Pick([]string{"DEL {t}l2 ; BLPOP {t}l2 1 ; RPUSH {t}l2 a b", "DEL {t}z3 ; BZPOPMIN {t}z3 1 ; ZADD {t}z3 1 a"}))
	transaction := order{words: []string{"EXEC"}, parts: []order{d.command(family), orders[2]}}
	return step{meddling: orders[:1], sleeper: orders[1].words, orders: []order{d.perhapsOnce(transaction, 30)}}
}

func (d *stepDrawer) list(templates string) (orders []order) {
	family := d.family()
	for template := range strings.SplitSeq(templates, ";") {
		orders = append(orders, d.fill(template, family))
	}
	return orders
}

func (d *stepDrawer) step() (s step) {
	switch choice, family := d.IntN(200), d.family(); {
	case choice == 0:
		s.orders = append(d.list(d.Pick([]string{"FLUSHALL", "FLUSHDB"})), d.opening().orders...)
	case choice < 20:
		s.orders = d.list(d.Pick(aloneTemplates))
	case choice < 50:
		s = d.watchedStep()
	case choice < 70:
		s = d.backlogStep(family)
	case choice < 90: // commands across slots within a transaction across slots
		s.orders = []order{{words: []string{"EXEC"}, parts: []order{d.command(family), inFamilies(d.Expand(d.Pick(spanningTemplates)), d.family)}}}
	case choice < 96:
		s = d.wakingStep()
	default:
		for range pick(d.Rand, 1, 1, 2, 4) {
			s.orders = append(s.orders, d.order(d.family))
		}
	}
	return d.amongOthers(s)
}

func (d *stepDrawer) amongOthers(s step) step {
	s.node = cluster.NodeID(1 + d.IntN(d.nodes))
	keys := append(s.keys(), d.anyKey(d.family()))
	for _, i := range d.Perm(len(keys))[:min(3, len(keys))] {
		s.watchers = append(s.watchers, keys[i])
	}
	return s
}

// opening gives the commands something to work on.
func (d *stepDrawer) opening() (s step) {
	for _, family := range families {
		for _, template := range openingTemplates {
			s.orders = append(s.orders, d.fill(template, family))
		}
	}
	return d.amongOthers(s)
}

// night lets the day's TTLs end, and lists what is left.
func (d *stepDrawer) night() step {
	d.dawn = d.dawn.Add(day)
	s := d.amongOthers(step{night: true, orders: d.list("KEYS * ; DBSIZE ALL")})
	s.watchers = append(s.watchers, d.anyKey(d.family()), d.family()+"h")
	return s
}
