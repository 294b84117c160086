package promises

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/anishathalye/porcupine"
)

// A trioState holds three strings. Empty means absent.
type trioState [3]string

// apply runs a command as docs/commands.md describes it, in one step.
func (s *trioState) apply(c command) (reply string) {
	holds := func(key string) *string { return &s[letter(key)] }
	switch c[0] {
	case "ONCE":
		return s.apply(c[2:])
	case "GET", "GETSET", "GETDEL":
		reply = cmp.Or(*holds(c[1]), null)
		if c[0] != "GET" {
			*holds(c[1]) = append(c[2:len(c):len(c)], "")[0]
		}
		return reply
	case "EVAL":
		return array(s.apply(command{"GETSET", c[3], c[5]}), s.apply(command{"GETSET", c[4], c[5]}))
	case "MGET":
		var values []string
		for _, key := range c[1:] {
			values = append(values, cmp.Or(*holds(key), null))
		}
		return array(values...)
	case "DEL":
		deleted := 0
		for _, key := range c[1:] {
			deleted += min(1, len(*holds(key)))
			*holds(key) = ""
		}
		return strconv.Itoa(deleted)
	case "MSET":
		for pair := range slices.Chunk(c[1:], 2) {
			*holds(pair[0]) = pair[1]
		}
		return "OK"
	case "MSETNX":
		swap := command{"MCAS"}
		for pair := range slices.Chunk(c[1:], 2) {
			swap = append(swap, pair[0], "", pair[1])
		}
		return s.apply(swap)
	case "MCAS":
		before := *s
		for triple := range slices.Chunk(c[1:], 3) {
			if *holds(triple[0]) != triple[1] {
				*s = before
				return "0"
			}
			*holds(triple[0]) = triple[2]
		}
		return "1"
	}
	panic("the model lacks " + c[0])
}

// trioModel lets a write that was never answered take effect wholly, or not at all.
var trioModel = porcupine.NondeterministicModel{
	Init: func() []any { return []any{trioState{}} },
	Step: func(before, input, output any) []any {
		after, result := before.(trioState), output.(outcome)
		switch reply := replyOf(input.(*operation), after.apply); {
		case !result.answered():
			return []any{before, after}
		case reply == result.reply:
			return []any{after}
		}
		return nil
	},
}

// checkTrios treats three keys as one object, whose linearizability is the strict serializability of their
// commands. A write that got UNKNOWN ends with that reply.
func checkTrios(r *record, v *verdict, limit time.Duration) {
	for name, operations := range r.byKey(trio) {
		var history []porcupine.Operation
		for _, o := range operations {
			if result := o.outcome(); result.answered() || o.Write && !result.refused() {
				end := min(result.end, o.givenUpAt())
				history = append(history, porcupine.Operation{Input: o, Output: result, Call: int64(result.start), Return: int64(end)})
			}
		}
		result := porcupine.CheckOperationsTimeout(trioModel.ToModel(), history, limit)
		v.require("trios-serializable", result == porcupine.Ok, "%s is %s: %v", name, result, operations)
	}
}

func total(values []string) (sum int) {
	for _, value := range values {
		sum += balance(value)
	}
	return sum
}

// checkBank wants the balances to add up to nothing whenever all are read, and no two transfers to replace one value.
func checkBank(r *record, v *verdict) {
	spentBy := map[[2]string]*operation{}
	for _, o := range r.byKey(bank)[string(bank)] {
		switch reply := o.outcome().reply; {
		case len(elementsOf(reply)) == accounts:
			v.require("bank-total", total(elementsOf(reply)) == 0, "%s: %v", reply, o)
		case o.Write && reply == "1":
			swap := o.Commands[0]
			for triple := range slices.Chunk(swap[slices.Index(swap, "MCAS")+1:], 3) {
				old := [2]string(triple)
				v.require("bank-spends-once", spentBy[old] == nil, "%v replaced what %v did", o, spentBy[old])
				spentBy[old] = o
			}
		}
	}
	for _, values := range r.RestoredBanks {
		v.require("restored-bank-total", total(values) == 0, "the accounts were restored as %v", values)
	}
}

// spans is true if an operation may need groups other than its own, or wait for a key that is lent to one.
func (o *operation) spans() bool { return o.Kind == trio || o.Kind == bank }

// ask runs a command after all earlier ones.
func (p *plant) ask(k kind, reply string, c ...string) *plant {
	start := float64(len(p.Operations)) / 10
	p.add(operation{Kind: k, Write: c[0] != "MGET" && c[0] != "GET", Commands: []command{c}}, 1, start, start+0.05, reply)
	return p
}

func (p *plant) setBoth(reply string) *plant { return p.ask(trio, reply, "MSET", "a", "1", "b", "1") }
func (p *plant) getBoth(reply string) *plant { return p.ask(trio, reply, "MGET", "a", "b") }

func (p *plant) pay(reply string) *plant {
	return p.ask(bank, reply, "MCAS", "a", "", "t0000001-5", "b", "", "t0000001+5")
}

var spanSpoilers = []spoiler{
	{"nothing, in a trio", "", func(p *plant) {
		p.setBoth("OK").ask(trio, "0", "MSETNX", "c", "2", "a", "2").ask(trio, "1", "DEL", "c", "b").ask(trio, "1", "MCAS", "b", "", "3", "a", "1", "").getBoth("[(nil) 3]")
	}},
	{"a command is torn", "trios-serializable", func(p *plant) { p.setBoth("OK").getBoth("[1 (nil)]") }},
	{"one in doubt may run", "", func(p *plant) { p.setBoth("-UNKNOWN perhaps").getBoth("[1 1]") }},
	{"or not", "", func(p *plant) { p.setBoth("-UNKNOWN perhaps").getBoth("[(nil) (nil)]") }},
	{"but not by half", "trios-serializable", func(p *plant) { p.setBoth("-UNKNOWN perhaps").getBoth("[1 (nil)]") }},
	{"and not later", "trios-serializable", func(p *plant) { p.setBoth("-UNKNOWN perhaps").getBoth("[(nil) (nil)]").getBoth("[1 1]") }},
	{"a refused one runs", "trios-serializable", func(p *plant) { p.setBoth("-TRYAGAIN later").getBoth("[1 1]") }},
	{"a failed one leaves a trace", "trios-serializable", func(p *plant) {
		p.ask(trio, "0", "MCAS", "a", "", "1", "b", "9", "1").ask(trio, "1", "GET", "a")
	}},
	{"a lent key is read before its return", "trios-serializable", func(p *plant) { p.setBoth("OK").ask(trio, null, "GET", "b") }},
	{"a cluster refuses to span slots", "error-words", func(p *plant) { p.setBoth("-CROSSSLOT no") }},
	{"nothing, in the bank", "", func(p *plant) {
		p.pay("1").pay("0").ask(bank, "[t0000001-5 t0000001+5 (nil) (nil) (nil) (nil)]", "MGET")
	}},
	{"money goes missing", "bank-total", func(p *plant) { p.ask(bank, "[t0000001-5 (nil) (nil) (nil) (nil) (nil)]", "MGET") }},
	{"or is spent twice", "bank-spends-once", func(p *plant) { p.pay("1").pay("1") }},
	{"or a backup lacks it", "restored-bank-total", func(p *plant) { p.RestoredBanks = [][]string{{"t0000001-5", null}} }},
}
