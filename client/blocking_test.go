package client

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/resp"
)

// playNode answers each command, without its ONCE, as a function says.
func playNode(t *testing.T, answer func(words []string) string) string {
	return accept(t, func(conn net.Conn) {
		defer conn.Close()
		for reader := bufio.NewReader(conn); ; {
			command, err := resp.ReadReply(reader)
			if err != nil {
				return
			}
			var words []string
			for _, word := range command.Elements {
				words = append(words, word.Text)
			}
			reply := "-ERR unknown command"
			if words[0] == "ONCE" {
				reply = answer(words[2:])
			} else if words[0] != "hello" && words[0] != "cluster" {
				reply = answer(words)
			}
			if reply == hangUp {
				return
			}
			conn.Write([]byte(reply + "\r\n"))
		}
	})
}

func emptyList(words []string) string {
	seconds, _ := strconv.ParseFloat(words[2], 64)
	time.Sleep(time.Duration(seconds * float64(time.Second)))
	return "*-1"
}

func TestABlockingCommandHasItsOwnTimeBesideTheClients(t *testing.T) {
	t.Parallel()
	c := ownedByFirst(t, Options{Addrs: []string{playNode(t, emptyList)}, Timeout: 2 * time.Second, AttemptTimeout: 2 * time.Second})
	began := time.Now()
	if err := c.Write(t.Context(), "BLPOP", "empty", 3.5).Err(); err != redis.Nil || time.Since(began) < 3500*time.Millisecond {
		t.Errorf("got %v after %v", err, time.Since(began))
	}
}

func TestAnEndlessWaitEndsWithItsContextAndLeavesNoDoubt(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var waits atomic.Int64
	c := ownedByFirst(t, Options{Addrs: []string{playNode(t, func([]string) string {
		if waits.Add(1) == 3 {
			cancel()
		}
		return "*-1"
	})}})
	if err := c.Write(ctx, "BLMPOP", "0", 1, "empty", "LEFT").Err(); !errors.Is(err, context.Canceled) || errors.Is(err, ErrUnknown) {
		t.Errorf("got %v", err)
	}
}

func TestARetryOfXREADReadsAfterTheSameID(t *testing.T) {
	var reads atomic.Int64
	c := ownedByFirst(t, Options{Addrs: []string{playNode(t, func(words []string) string {
		switch {
		case words[0] == "XREVRANGE" && words[1] == "$":
			return "*1\r\n*2\r\n+5-1\r\n*0"
		case words[0] == "XREVRANGE":
			return "*0"
		case words[0] != "XREAD":
		case reads.Add(1) == 1:
			if !slices.Equal(words[7:], []string{"$", "$", "3-0"}) {
				t.Errorf("the first attempt was %q, though only a node can hold $ through a failover", words)
			}
			return hangUp
		case !slices.Equal(words[3:], []string{"STREAMS", "$", "new", "old", "5-1", "0", "3-0"}):
			t.Errorf("the command was sent again as %q", words)
		}
		return "+entries"
	})}})
	c.dollarMargin = time.Hour // so that no read is late
	if got, err := c.Read(t.Context(), "XREAD", "BLOCK", 100, "STREAMS", "$", "new", "old", "$", []byte("$"), "3-0").Text(); got != "entries" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestALastIDThatWasReadLateDoesNotStandForDollar(t *testing.T) {
	c := ownedByFirst(t, Options{Addrs: []string{playNode(t, func(words []string) string {
		switch {
		case words[0] == "XREVRANGE":
			time.Sleep(2 * dollarMargin)
			return "*1\r\n*2\r\n+5-1\r\n*0"
		case slices.Contains(words, "$"):
			return hangUp
		}
		return "*-1"
	})}})
	c.readLatency.beyondFirst.Store(int64(time.Second)) // as after an earlier stall
	if err := c.Read(t.Context(), "XREAD", "BLOCK", 100, "STREAMS", "offers", "$").Err(); err != errMayHaveMissed {
		t.Errorf("got %v", err)
	}
}

func TestADollarThatIsRefusedAtOnceGoesToAnotherNode(t *testing.T) {
	refusing := playNode(t, func([]string) string { return "-CLUSTERDOWN no majority" })
	c := ownedByFirst(t, Options{Addrs: []string{refusing, playNode(t, func(words []string) string {
		if slices.Contains(words, "$") {
			return "+entries"
		}
		return "*0"
	})}})
	c.dollarMargin = time.Hour // so that no refusal is late
	if got, err := c.Read(t.Context(), "XREAD", "BLOCK", 100, "STREAMS", "offers", "$").Text(); got != "entries" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestBlockingCommandsDoNotWaitForThePool(t *testing.T) {
	const readers = 5
	var waiting atomic.Int64
	all := make(chan struct{})
	c := ownedByFirst(t, Options{PoolSize: 1, Addrs: []string{playNode(t, func(words []string) string {
		if !slices.Contains(words, "$") {
			return "*0"
		}
		if waiting.Add(1) == readers {
			close(all)
		}
		select {
		case <-all:
			return "+entries"
		case <-time.After(longestWait):
			return "*-1"
		}
	})}})
	var reading sync.WaitGroup
	for range readers {
		reading.Go(func() {
			if got, err := c.Read(t.Context(), "XREAD", "BLOCK", 3000, "STREAMS", "offers", "$").Text(); got != "entries" {
				t.Errorf("got %q, %v", got, err)
			}
		})
	}
	reading.Wait()
}

// popInDoubt plays a node that breaks the first attempt at a pop, and then gives some replies. It returns the pop's result, and the requests' IDs.
func popInDoubt(t *testing.T, seconds float64, replies ...string) (*redis.Cmd, []string) {
	s := &script{steps: append([]string{hangUp}, replies...)}
	cmd := ownedByFirst(t, Options{Addrs: []string{s.listen(t)}}).Write(t.Context(), "BLPOP", "jobs", seconds)
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmd, slices.Clone(s.ids)
}

func TestANullDoesNotSettleAPopInDoubt(t *testing.T) {
	cmd, ids := popInDoubt(t, 5, "*-1", "-EXPIRED old")
	if err := cmd.Err(); !errors.Is(err, ErrUnknown) || errors.Is(err, redis.Nil) || len(slices.Compact(ids)) != 1 {
		t.Errorf("got %v, under the IDs %v", err, ids)
	}
}

func TestAnEndlessPopOutlastsALostConnection(t *testing.T) {
	for _, usedUp := range []string{"*-1", "*0", "-WRONGTYPE no list"} {
		cmd, ids := popInDoubt(t, 0, "*-1", usedUp, "+job")
		if cmd.Val() != "job" || len(ids) != 4 || ids[2] != ids[0] || ids[3] == ids[0] {
			t.Errorf("after %s the pop got %v, under the IDs %v", usedUp, cmd, ids)
		}
	}
}

func TestAPopInDoubtFetchesWhatItsEarlierAttemptTook(t *testing.T) {
	cmd, ids := popInDoubt(t, 1, "*-1", "-ERR request ID was already used with other arguments", "+job")
	if cmd.Val() != "job" || len(slices.Compact(ids)) != 1 {
		t.Errorf("the pop got %v, under the IDs %v", cmd, ids)
	}
}

func TestAnIDIsUsedUpInTheSlotOfItsPop(t *testing.T) {
	for _, pop := range [][]any{{"BLPOP", "jobs", 0.01}, {"BLMPOP", "0.01", 1, "jobs", "LEFT"}, {"XREADGROUP", "GROUP", "g", "c", "BLOCK", 10, "STREAMS", "jobs", ">"}} {
		var attempts, settled atomic.Int64
		c := ownedByFirst(t, Options{Addrs: []string{playNode(t, func(words []string) string {
			if strings.Join(words, " ") == "LPOP jobs 0" {
				settled.Add(1)
			} else if words[0] == pop[0] && attempts.Add(1) == 1 {
				return hangUp
			}
			return "*-1"
		})}})
		if err := c.Write(t.Context(), pop[0].(string), pop[1].(string), pop[2:]...).Err(); err != redis.Nil || settled.Load() != 1 {
			t.Errorf("%v got %v, and its ID was used up %d times", pop, err, settled.Load())
		}
	}
}

func TestAMessageInDoubtIsNotPublishedAgain(t *testing.T) {
	var messages atomic.Int64
	c := ownedByFirst(t, Options{Addrs: []string{playNode(t, func(words []string) string {
		if words[0] == "PUBLISH" && messages.Add(1) == 1 {
			return hangUp
		}
		return ":1"
	})}})
	if err := c.Read(t.Context(), "PUBLISH", "news", "text").Err(); !errors.Is(err, ErrUnknown) || messages.Load() != 1 {
		t.Errorf("got %v, and the message was sent %d times", err, messages.Load())
	}
}

func TestANodeIsAvoidedForARefusalOnlyIfAnotherServesTheRequest(t *testing.T) {
	refusing := func(keys ...string) string {
		return playNode(t, func(words []string) string {
			if slices.Contains(keys, words[1]) {
				return "-CLUSTERDOWN no majority"
			}
			return ":7"
		})
	}
	c := ownedByFirst(t, Options{Addrs: []string{refusing("lost", "far"), refusing("lost")}})
	c.writeLatency.beyondFirst.Store(int64(time.Hour)) // so that nothing is hedged
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(200*time.Millisecond, cancel)
	if c.Write(ctx, "INCR", "lost"); slices.ContainsFunc(c.router.nodes, c.router.avoids) {
		t.Error("a group that no node can reach has cost the other groups a node")
	}
	if err := c.Write(t.Context(), "INCR", "far").Err(); err != nil || !c.router.avoids(c.router.nodes[0]) {
		t.Errorf("a node that alone refuses is still in use; %v", err)
	}
}
