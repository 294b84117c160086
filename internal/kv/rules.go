package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// Rules say which commands a user may run, and on which keys and channels, as those of Valkey's ACL do. They never change.
//
// A client's node checks each command, except for those that a script makes. So a script takes its user's rules into the log,
// where every replica checks them alike, whatever its own users file says.
type Rules struct {
	text      string
	selectors []selector // any one of which may allow a command, with all its keys
	forScript []byte
}

type selector struct {
	// commands has those for which the answer is not others. A subcommand that it lacks goes by its command.
	commands map[string]bool
	others   bool
	keys     []keyRule
	channels [][]byte
}

type keyRule struct {
	allows  access
	pattern []byte
}

// maxRules bounds their text.
const maxRules = 4 << 10

// ParseRules takes rules that are set apart by spaces. Its errors do not quote them, since they may be private.
func ParseRules(text string) (*Rules, error) {
	if len(text) > maxRules {
		return nil, errors.New("its acl is longer than 4 KiB")
	}
	words := strings.Fields(text)
	r, open := &Rules{text: strings.Join(words, " "), selectors: []selector{{commands: map[string]bool{}}}}, 0
	for i, word := range words {
		if open == 0 && word[0] == '(' {
			word, open, r.selectors = word[1:], len(r.selectors), append(r.selectors, selector{commands: map[string]bool{}})
		}
		s := &r.selectors[open]
		if open != 0 && strings.HasSuffix(word, ")") {
			word, open = word[:len(word)-1], 0
		}
		if word != "" && !s.add(word) {
			return nil, fmt.Errorf("rule %d of its acl is not ~KEYS, %%R~KEYS, %%W~KEYS, &CHANNELS, or + or - and a command or @category that Holdfast has", i+1)
		}
	}
	if open != 0 {
		return nil, errors.New("its acl has a ( without a )")
	}
	for i := range r.selectors {
		r.forScript = appendItem(r.forScript, r.selectors[i].encode())
	}
	return r, nil
}

// For returns the same rules as those of a user, whose name its scripts then carry after them. See scriptsUser.
func (r Rules) For(user string) *Rules {
	r.forScript = appendItem(appendItem(slices.Clip(r.forScript), ""), user)
	return &r
}

func (s *selector) add(rule string) (ok bool) {
	switch word := strings.ToLower(rule); word {
	case "allkeys":
		return s.add("~*")
	case "allchannels":
		return s.add("&*")
	case "resetkeys":
		s.keys = nil
	case "resetchannels":
		s.channels = nil
	case "allcommands", "+@all", "nocommands", "-@all":
		s.commands, s.others = map[string]bool{}, word == "allcommands" || word == "+@all"
	default:
		if word[0] == '+' || word[0] == '-' {
			return s.addCommands(word[1:], word[0] == '+')
		}
		return len(rule) <= maxPattern && s.addPattern(rule)
	}
	return true
}

func (s *selector) addPattern(rule string) (ok bool) {
	if rule[0] == '&' {
		s.channels = append(s.channels, []byte(rule[1:]))
		return true
	}
	prefix, pattern, ok := strings.Cut(rule, "~")
	allows := map[string]access{"%R": toRead, "%W": toWrite, "": toRead | toWrite, "%RW": toRead | toWrite, "%WR": toRead | toWrite}[strings.ToUpper(prefix)]
	if i := slices.IndexFunc(s.keys, func(k keyRule) bool { return string(k.pattern) == pattern }); i >= 0 {
		s.keys[i].allows |= allows
	} else {
		s.keys = append(s.keys, keyRule{allows, []byte(pattern)})
	}
	return ok && allows != 0
}

func (s *selector) addCommands(name string, allowed bool) (ok bool) {
	names, ok := []string{name}, IsCategorized(name) && name != "once"
	category, isCategory := strings.CutPrefix(name, "@")
	if isCategory {
		names, ok = commandsOf(category)
	}
	for _, name := range names {
		for _, sub := range ruledCommands() {
			switch {
			case len(sub) <= len(name) || sub[len(name)] != '|' || !strings.HasPrefix(sub, name):
			case isCategory: // which has its own say on each
				s.commands[sub] = s.allowsName(sub)
			default:
				delete(s.commands, sub)
			}
		}
		s.commands[name] = allowed
	}
	return ok
}

func (s *selector) allowsName(name string) bool {
	if allowed, listed := s.commands[name]; listed {
		return allowed
	}
	if command, _, isSub := strings.Cut(name, "|"); isSub {
		return s.allowsName(command)
	}
	return s.others
}

func (s *selector) allowsCommand(name string, args [][]byte) bool {
	if len(args) > 1 {
		var word [longestWord]byte
		var whole [2*longestWord + 1]byte
		if allowed, listed := s.commands[string(append(append(append(whole[:0], name...), '|'), lowerCase(&word, args[1])...))]; listed {
			return allowed
		}
	}
	return s.allowsName(name)
}

// fitsPattern adds to a count of its steps. Rules are the operator's, so those are few for each byte.
func fitsPattern(pattern, name []byte, steps *int) bool {
	matched, taken := matchWithin(pattern, name, math.MaxInt)
	*steps += 1 + taken
	return matched
}

func (s *selector) allowsKey(key []byte, needs access, steps *int) bool {
	return slices.ContainsFunc(s.keys, func(k keyRule) bool { return k.allows&needs == needs && fitsPattern(k.pattern, key, steps) })
}

func (s *selector) allowsAllKeys(needs access) bool {
	return slices.ContainsFunc(s.keys, func(k keyRule) bool { return k.allows&needs == needs && string(k.pattern) == "*" })
}

// allowsChannel allows a pattern only if a rule has the very same, or allows every channel.
func (s *selector) allowsChannel(name []byte, isPattern bool, steps *int) bool {
	return slices.ContainsFunc(s.channels, func(pattern []byte) bool {
		return string(pattern) == "*" || bytes.Equal(pattern, name) && isPattern || !isPattern && fitsPattern(pattern, name, steps)
	})
}

// Denial says what the rules do not allow.
type Denial uint8

// The denials, from the least that a selector allows to the most.
const (
	Allowed Denial = iota
	DeniedCommand
	DeniedKey
	DeniedChannel
)

func (s *selector) check(name string, spec *Spec, args [][]byte, steps *int) Denial {
	if !s.allowsCommand(name, args) {
		return DeniedCommand
	}
	channels := args[:0]
	switch name {
	case "flushall", "flushdb":
		if !s.allowsAllKeys(toRead | toWrite) {
			return DeniedKey
		}
	case "publish", "spublish":
		channels = args[1:min(2, len(args))]
	case "subscribe", "ssubscribe", "psubscribe":
		channels = args[1:]
	}
	if slices.ContainsFunc(channels, func(channel []byte) bool { return !s.allowsChannel(channel, name == "psubscribe", steps) }) {
		return DeniedChannel
	}
	if spec == nil || spec.Keys == nil || !spec.accepts(len(args)) { // one that is malformed is refused for that
		return Allowed
	}
	list, step, err := spec.Keys(args)
	for i, needs := 0, spec.keyAccess(args); err == nil && i < len(list); i += step {
		if !s.allowsKey(list[i], needs[min(i, 1)], steps) {
			return DeniedKey
		}
	}
	return Allowed
}

func (r *Rules) check(name string, spec *Spec, args [][]byte, steps *int) (furthest Denial) {
	for i := range r.selectors {
		denial := r.selectors[i].check(name, spec, args, steps)
		if denial == Allowed {
			return Allowed
		}
		furthest = max(furthest, denial)
	}
	return furthest
}

// Check judges any command, name first. For ONCE that is the command which it wraps, whose name it then returns.
func (r *Rules) Check(args [][]byte) (_ Denial, name string) {
	if is(args[0], "once") && len(args) > 2 {
		if args = args[2:]; r.allowsSettling(args) {
			return Allowed, Fold(args[0])
		}
	}
	spec, steps := Lookup(args[0]), 0
	if is(args[0], watchSpec.Name) {
		spec = &watchSpec
	}
	if spec != nil {
		name = spec.Name
	} else {
		name = Fold(args[0])
	}
	if describesClient(name, args) {
		return Allowed, name
	}
	return r.check(name, spec, args, &steps), name
}

// allowsSettling takes what ONCE wraps. A pop of no element only uses its ID up, as any write of that key could.
func (r *Rules) allowsSettling(args [][]byte) bool {
	return len(args) == 3 && is(args[0], "lpop") && string(args[2]) == "0" &&
		slices.ContainsFunc(r.selectors, func(s selector) bool { return s.allowsKey(args[1], toWrite, new(int)) })
}

// describesClient reports whether a command only says what its client is. No rule refuses such a command, as none refuses HELLO.
// Libraries ignore that refusal, and the node needs what they say to keep their resends and their watches safe.
func describesClient(name string, args [][]byte) bool {
	if name == "client" && len(args) > 1 {
		return is(args[1], "setinfo") || is(args[1], "setname") || is(args[1], "maint_notifications")
	}
	return name == "readonly" || name == "readwrite"
}

// ShowsKey reports whether the user may learn a key's name, as it may if it has any right to the key. Nil shows all.
func (r *Rules) ShowsKey(key []byte) bool {
	return r == nil || slices.ContainsFunc(r.selectors, func(s selector) bool { return s.allowsKey(key, 0, new(int)) })
}

// ShowsTopic is the same for a channel or a pattern.
func (r *Rules) ShowsTopic(t Topic) bool {
	return r == nil || slices.ContainsFunc(r.selectors, func(s selector) bool {
		return s.allowsChannel([]byte(t.Name()), t.Kind() == AnyPattern, new(int))
	})
}

// ShowsEverything reports whether the user may scan and read all keys, and hear all channels.
func (r *Rules) ShowsEverything() bool {
	s := &r.selectors[0]
	return s.allowsName("scan") && s.allowsName("get") && s.allowsAllKeys(toRead) && r.ShowsTopic(AnyPattern+"*")
}

// MayWrite reports whether the user may run any command that changes a key or publishes.
func (r *Rules) MayWrite() bool {
	writes := append(strings.Fields(categories["write"]), "publish", "spublish")
	return slices.ContainsFunc(r.selectors, func(s selector) bool { return s.others || slices.ContainsFunc(writes, s.allowsName) })
}

// String is empty for nil.
func (r *Rules) String() string {
	if r == nil {
		return ""
	}
	return r.text
}

// encode names commands and no categories, which a later release may change. It lists the denied or the allowed, whichever are fewer.
func (s *selector) encode() []byte {
	var lists [2][]byte
	for _, name := range ruledCommands() {
		command, _, isSub := strings.Cut(name, "|")
		allowed := s.allowsName(name)
		if specsByName[command] == nil && (onlyInScripts[command] == nil || onlyInScripts[command].run == nil) || isSub && allowed == s.allowsName(command) {
			continue
		}
		for others := range lists {
			if isSub || allowed != (others == 1) {
				lists[others] = appendItem(lists[others], either(allowed, "+", "-")+name)
			}
		}
	}
	rules := append(appendItem(nil, "-"), lists[0]...)
	if len(lists[1]) < len(lists[0]) {
		rules = append(appendItem(nil, "+"), lists[1]...)
	}
	for _, k := range s.keys {
		rules = appendItem(rules, append([]byte{byte(k.allows)}, k.pattern...))
	}
	for _, pattern := range s.channels {
		rules = appendItem(rules, append([]byte{'&'}, pattern...))
	}
	return rules
}

func decodeRules(encoded []byte) *Rules {
	r := new(Rules)
	for rules, rest := cutItem(encoded); len(rules) > 0; rules, rest = cutItem(rest) {
		s := selector{commands: map[string]bool{}}
		for rule, rest := cutItem(rules); len(rule) > 0; rule, rest = cutItem(rest) {
			switch {
			case rule[0] == '&':
				s.channels = append(s.channels, rule[1:])
			case rule[0] != '+' && rule[0] != '-':
				s.keys = append(s.keys, keyRule{access(rule[0]), rule[1:]})
			case len(rule) == 1:
				s.others = rule[0] == '+'
			default:
				s.commands[string(rule[1:])] = rule[0] == '+'
			}
		}
		r.selectors = append(r.selectors, s)
	}
	return r
}

// A script's rules come between its price and its source, and the price's top bit says so. A group below the
// sixth level takes them for the start of the source. They begin with what is no Lua, so the script does not run there.
const (
	hasRules   = 1 << 31
	rulesBegin = "'an acl needs finalize' "
)

// Restrict makes a command's script keep to some rules, unless those are nil. It leaves any other command alone.
func (r *Request) Restrict(rules *Rules) {
	name, rest := cutItem(r.Body)
	if rules == nil || !isScript(name) {
		return
	}
	priced, rest := cutItem(rest)
	price, source := cutPrice(priced)
	if string(name) == evalShaName || string(name) == evalShaReadName { // it will not run, but may find a recorded reply
		price, source = 0, priced
	}
	priced = append(binary.BigEndian.AppendUint32(nil, uint32(price)|hasRules), rulesBegin...)
	priced = append(appendItem(priced, rules.forScript), source...)
	r.Body = append(appendItem(appendItem(nil, name), priced), rest...)
}

// cutRules takes a script's first argument. The rules are nil if it has none, as a group of some level sees it.
func cutRules(priced []byte, at level.Level) (rules, source []byte) {
	_, source = cutPrice(priced)
	if at < level.Sixth || len(source) < len(rulesBegin) || binary.BigEndian.Uint32(priced)&hasRules == 0 {
		return nil, source
	}
	return cutItem(source[len(rulesBegin):])
}

// scriptsUser returns the name that a request's scripts carry with their rules, or nothing. A script's reply
// may hold any key of its slot, so no such user is given one that was recorded for another.
func scriptsUser(x *execution, req *Request) (name []byte) {
	if !req.Once || len(x.args) == 0 || !x.isTransaction() && !isScript(x.args[0]) {
		return nil
	}
	for c := range commandsIn(req.Body) {
		if isScript(c.name) {
			first, _ := cutItem(c.rest)
			rules, _ := cutRules(first, x.machine.level)
			for name, rules = cutItem(rules); len(name) > 0; { // the selectors, up to an empty item
				name, rules = cutItem(rules)
			}
			name, _ = cutItem(rules)
			return name
		}
	}
	return nil
}

const (
	errDeniedInScript replyError = "NOPERM the script's user may not run this command, or not on these keys or channels"
	errOthersID       replyError = "NOPERM this request ID has had its reply, which was for another user; make a new ID for each write"
)

// checkRules takes a command of a script.
func (h *scriptHost) checkRules(spec *Spec, args [][]byte) error {
	if h.rules == nil {
		return nil
	}
	steps := 0
	switch denial := h.rules.check(spec.Name, spec, args, &steps); {
	case !h.x.Meter.Charge(steps * work.PricePatternByte):
		return errTooMuchWork
	case denial != Allowed:
		return errDeniedInScript
	}
	return nil
}
