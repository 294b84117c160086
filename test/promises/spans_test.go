package promises

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"
)

var splitSpans = flag.Bool("split-spans", false, "send each MSET, MGET, DEL and MCAS across slots one key at a time, to see the checks fail")

const (
	accounts = 6
	// mostBackups bounds the time that a schedule takes to restore them.
	mostBackups = 4

	exchangingScript = `return {redis.call('GETSET', KEYS[1], ARGV[1]), redis.call('GETSET', KEYS[2], ARGV[1])}`
)

var spanChecks = []string{"trios-serializable", "bank-total", "bank-spends-once"}

// withSpans adds trios and the bank to the load.
func (l layout) withSpans() layout {
	l.spans = true
	return l
}

func (l *load) useSpans() {
	l.keepDoing(3, l.useTrio)
	l.keepDoing(3, l.transfer)
	l.keepDoing(2, func() {
		l.send(l.anyNode(), l.spanning(bank, string(bank), append(command{"MGET"}, l.accounts()...)))
		time.Sleep(rand.N(50 * millisecond))
	})
}

// spread gives the keys of a trio or of the bank to the groups in turn. Each ends in a letter of its own.
func (l *load) spread(name string, count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprintf("%s%s%c", l.tags[i%l.groups], name, 'a'+i))
	}
	return keys
}

func (l *load) accounts() []string { return l.spread(string(bank), accounts) }

func letter(key string) int { return int(key[len(key)-1] - 'a') }

// spanning files a command under the group of its first key.
func (l *load) spanning(k kind, name string, c command) *operation {
	return &operation{Kind: k, Key: name, Group: letter(c[1]) % l.groups, Commands: []command{c}}
}

// some returns two or three of the keys, in any order, so that commands cross.
func some(keys []string) []string {
	keys = slices.Clone(keys)
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys[:2+rand.N(2)]
}

// useTrio has a few clients work on a new trio. Each stops at its first write that is left in doubt, as in a depot.
func (l *load) useTrio() {
	name := l.token()
	var clients sync.WaitGroup
	for range 4 {
		clients.Go(func() {
			for step := 0; step < 25 && l.ctx.Err() == nil; step++ {
				if o := l.actOnTrio(name); o.Write && !o.outcome().answered() && !o.outcome().refused() {
					return
				}
				time.Sleep(rand.N(100 * millisecond))
			}
		})
	}
	clients.Wait()
}

func (l *load) actOnTrio(name string) *operation {
	keys, value := some(l.spread(name, 3)), l.token()
	o := l.spanning(trio, name, append(command{"MGET"}, keys...))
	var pairs command
	for _, key := range keys {
		pairs = append(pairs, key, value)
	}
	switch roll := rand.N(10); {
	case roll < 1:
		o.Commands = []command{{"GET", keys[0]}}
		fallthrough
	case roll < 4:
		l.send(l.anyNode(), o)
		return o
	case roll < 6:
		seen := l.send(l.anyNode(), o)
		if !seen.answered() {
			return o
		}
		swap := command{"MCAS"}
		for i, old := range elementsOf(seen.reply) {
			swap = append(swap, keys[i], absentAsEmpty(old), pick(value, value, ""))
		}
		o = l.spanning(trio, name, swap)
	case roll < 7:
		o.Commands = pick([]command{{"GETSET", keys[0], value}, {"GETDEL", keys[1]}, o.Commands[0]},
			[]command{{"EVAL", exchangingScript, "2", keys[0], keys[1], value}})
	default:
		o.Commands[0] = pick(append(command{"MSET"}, pairs...), append(command{"MSETNX"}, pairs...), append(command{"DEL"}, keys...),
			pick(command{"GETSET", keys[0], value}, command{"GETDEL", keys[0]}))
	}
	l.write(l.anyNode(), o)
	return o
}

func absentAsEmpty(reply string) string {
	if reply == null {
		return ""
	}
	return reply
}

// transfer moves money among two or three accounts. An account holds the token of its last transfer and its
// balance, so no value ever returns. One that is absent holds nothing, and balances may be negative.
func (l *load) transfer() {
	defer time.Sleep(rand.N(50 * millisecond))
	keys, token := some(l.accounts()), l.token()
	seen := l.send(l.anyNode(), l.spanning(bank, string(bank), append(command{"MGET"}, keys...)))
	if !seen.answered() {
		return
	}
	swap, amount := command{"MCAS"}, 1+rand.N(1000)
	for i, old := range elementsOf(seen.reply) {
		change := amount
		if i == 0 {
			change *= 1 - len(keys)
		}
		swap = append(swap, keys[i], absentAsEmpty(old), fmt.Sprintf("%s%+d", token, balance(old)+change))
	}
	l.write(l.anyNode(), l.spanning(bank, string(bank), swap))
}

func balance(value string) int {
	amount, _ := strconv.Atoi(value[min(len(value), tokenSize):])
	return amount
}

// trySplit is the client of -split-spans. Each key's part of the command goes by itself.
func (c *cluster) trySplit(node int, whole command) attempt {
	if whole[0] == "ONCE" {
		whole = whole[2:]
	}
	start, sum, values := c.now(), 0, []string(nil)
	var last attempt
	for part := range slices.Chunk(whole[1:], cmp.Or(map[string]int{"MCAS": 3, "MSET": 2, "MSETNX": 2, "GETSET": 2}[whole[0]], 1)) {
		if last = c.attempt(node, []command{append(whole[:1:1], part...)})[0]; !last.answered() {
			break
		}
		count, _ := strconv.Atoi(last.Reply)
		sum, values = sum+count, append(values, elementsOf(last.Reply)...)
	}
	if last.Start = start; last.answered() {
		last.Reply = cmp.Or(map[string]string{"DEL": strconv.Itoa(sum), "MGET": array(values...)}[whole[0]], last.Reply)
	}
	return last
}

// amidBackups takes backups throughout a schedule, and one when it is over. Those that meet the faults may fail.
func amidBackups(faults func(*cluster, *rand.Rand)) func(*cluster, *rand.Rand) {
	return func(c *cluster, random *rand.Rand) {
		var taken []string
		tries := 0
		take := func() error {
			tries++
			path := c.path(fmt.Sprint("backup", tries))
			err := c.run("backup", "--out", path)
			if err == nil {
				taken = append(taken, path)
			}
			return err
		}
		stop := c.load.repeat(1, func() {
			hold(3)
			take()
		})
		faults(c, random)
		c.heal()
		stop()
		c.awaitReady(c.everyNode()...)
		c.must(take())
		c.t.Logf("%d of %d backups were finished", len(taken), tries)
		c.afterwards = func() {
			for _, i := range random.Perm(len(taken))[:min(len(taken), mostBackups)] {
				c.readRestoredBank(taken[i])
			}
		}
	}
}

// readRestoredBank restores a backup into another number of groups, which must finish the commands that it cut short.
func (c *cluster) readRestoredBank(backup string) {
	restored := newCluster(c.t, layout{nodes: 5, groups: 2})
	restored.found("restore", "--from", backup)
	var values []string
	for _, key := range c.load.accounts() {
		restored.await("a read of "+key, func() bool {
			a := restored.attempt(0, []command{{"GET", key}})[0]
			if a.answered() {
				values = append(values, a.Reply)
			}
			return a.answered()
		})
	}
	c.record.RestoredBanks = append(c.record.RestoredBanks, values)
	restored.awaitNoLoans()
	restored.kill(restored.everyNode()...)
}

// awaitNoLoans runs when the faults and the load are over.
func (c *cluster) awaitNoLoans() {
	c.await("every loan to end", func() bool { return c.counted("holdfast_loans") == 0 })
}
