package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// longestWait is the most that one attempt blocks for. A longer wait is made in equal parts, so that a frozen node
// or a cancelled context is noticed. They must be equal, because a retry under one ID must be the same command.
const longestWait = 3 * time.Second

// mostWaits is more connections than one address can open to a node.
const mostWaits = 1 << 16

// An entry that is added within dollarMargin of an XREAD's start may fall on either side of its $.
const dollarMargin = 150 * time.Millisecond

var (
	errMayYetPop     = errors.New("the wait timed out, but an earlier attempt may still take an element")
	errMayHaveMissed = errors.New("holdfast: entries may have been added while no node answered, so $ has no sure meaning; read after an explicit ID")
)

// timeoutArgument describes the timeout of a blocking command.
type timeoutArgument struct {
	place int // among the command's words, or zero if it does not block
	unit  time.Duration
	// firstKey is the place of the first stream's key, if the command reads streams.
	firstKey int
}

func textOf(word any) string {
	if bytes, is := word.([]byte); is {
		return string(bytes)
	}
	return fmt.Sprint(word)
}

func findTimeout(words []any) (t timeoutArgument) {
	switch strings.ToUpper(words[0].(string)) {
	case "BLPOP", "BRPOP", "BLMOVE", "BRPOPLPUSH", "BZPOPMIN", "BZPOPMAX":
		return timeoutArgument{place: len(words) - 1, unit: time.Second}
	case "BLMPOP", "BZMPOP":
		return timeoutArgument{place: 1, unit: time.Second}
	case "XREAD", "XREADGROUP":
		for i := 1; i+1 < len(words) && t.firstKey == 0; i++ {
			switch strings.ToUpper(textOf(words[i])) {
			case "GROUP":
				i += 2
			case "COUNT":
				i++
			case "BLOCK":
				i++
				t.place, t.unit = i, time.Millisecond
			case "STREAMS":
				t.firstKey = i + 1
			}
		}
	}
	return t
}

// split puts the length of one part in the place of the timeout. There are no
// parts if the command does not block, or if the node will refuse its timeout.
func (t timeoutArgument) split(words []any) (parts float64, each time.Duration) {
	if t.place == 0 {
		return 0, 0
	}
	given, err := strconv.ParseFloat(textOf(words[t.place]), 64)
	if err != nil || !(given >= 0) || math.IsInf(given, 0) {
		return 0, 0
	}
	parts, each = math.Inf(1), longestWait
	if whole := given * float64(t.unit); whole > 0 && whole < math.MaxInt64 {
		parts = math.Ceil(whole / float64(longestWait))
		each = time.Duration(math.Ceil(whole/parts/float64(time.Millisecond))) * time.Millisecond
	}
	words[t.place] = strconv.FormatFloat(float64(each)/float64(t.unit), 'f', -1, 64)
	return parts, each
}

// block makes the parts of a wait until one finds something.
func (c *Client) block(ctx context.Context, words []any, write bool, parts float64, each time.Duration) (cmd *redis.Cmd, inDoubt bool) {
	for ; parts > 0; parts-- {
		r := newRequest(words, write)
		r.blocks = each
		if cmd, inDoubt = c.run(ctx, r); write && inDoubt && cmd.Err() == redis.Nil {
			cmd, inDoubt = c.settlePop(ctx, r, cmd)
		}
		if cmd.Err() != redis.Nil {
			break
		}
	}
	return cmd, inDoubt
}

// settlePop takes a pop that has given a null, although an earlier attempt may yet take an element.
// Once its ID is used up the null holds, or the ID has an element.
func (c *Client) settlePop(ctx context.Context, pop request, null *redis.Cmd) (cmd *redis.Cmd, inDoubt bool) {
	used, err := c.useUpID(ctx, pop, firstAwaitedKey(pop.args[2:]))
	if err != nil {
		null.SetErr(fmt.Errorf("%w: %w", errMayYetPop, err))
	}
	if !used {
		return null, err != nil
	}
	if cmd, _ = c.run(ctx, pop); cmd.Err() == redis.Nil {
		cmd.SetErr(errMayYetPop)
	}
	return cmd, true
}

// firstAwaitedKey takes a blocking command that a node has accepted.
func firstAwaitedKey(words []any) any {
	if isOneOf(words, "BLMPOP", "BZMPOP") {
		return words[3]
	}
	return words[max(1, findTimeout(words).firstKey)]
}

func (t timeoutArgument) readsFromLastID(words []any) bool {
	return t.firstKey != 0 && isOneOf(words, "XREAD") &&
		slices.ContainsFunc(words[(t.firstKey+len(words))/2:], func(id any) bool { return textOf(id) == "$" })
}

// blockFromLastIDs is block for an XREAD with $. Its first part keeps the $, since only a node can hold that through
// a failover. The IDs for later attempts are read beside it. A TRYAGAIN is final, since it may mean that entries were passed over.
func (c *Client) blockFromLastIDs(ctx context.Context, words []any, firstKey int, parts float64, each time.Duration) *redis.Cmd {
	r := newRequest(slices.Clone(words), false)
	r.blocks = each
	var first result
	quietUntil, ended := time.Now(), make(chan struct{}) // no entry that the caller should get is older
	go func() {
		defer close(ended)
		if first = c.attemptAnywhere(ctx, r); first.cmd.Err() == redis.Nil {
			quietUntil = time.Now()
		}
	}()
	passed, failed := c.resolveLastIDs(ctx, words[firstKey:])
	resolved := time.Now()
	if <-ended; first.cmd.Err() == redis.Nil && parts > 1 {
		parts--
	} else if !first.elsewhere && !first.noMajority {
		return first.cmd
	}
	if failed != nil {
		return failed
	}
	if passed && resolved.Sub(quietUntil) > c.dollarMargin {
		first.cmd.SetErr(errMayHaveMissed)
		return first.cmd
	}
	cmd, _ := c.block(ctx, words, false, parts, each)
	return cmd
}

// attemptAnywhere turns from a node that cannot take a request to the next, while a $ would still be in time.
func (c *Client) attemptAnywhere(ctx context.Context, r request) result {
	began, tried := time.Now(), []*node(nil)
	for next := c.router.pick(r.slot); ; {
		last := c.attempt(ctx, next, r)
		if !last.elsewhere && !last.noMajority || time.Since(began) > c.dollarMargin {
			return last
		}
		tried = append(tried, next)
		if next = c.router.pick(r.slot, tried...); slices.Contains(tried, next) {
			return last
		}
	}
}

// resolveLastIDs replaces each $ among the keys and IDs of an XREAD, which would otherwise mean a later ID in
// each attempt. It reports whether that passes over any entry, and returns the read that failed, if one did.
func (c *Client) resolveLastIDs(ctx context.Context, streams []any) (passed bool, failed *redis.Cmd) {
	keys, ids := streams[:len(streams)/2], streams[len(streams)/2:]
	for i, key := range keys {
		if textOf(ids[i]) != "$" {
			continue
		}
		cmd := c.Read(ctx, "XREVRANGE", textOf(key), "+", "-", "COUNT", 1)
		entries, err := cmd.Slice()
		if err != nil {
			return false, cmd
		}
		if ids[i] = "0"; len(entries) > 0 {
			ids[i], passed = entries[0].([]any)[0], true
		}
	}
	return passed, nil
}
