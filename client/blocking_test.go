package client

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/knownbug"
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

func TestANullDoesNotSettleAPopInDoubt(t *testing.T) {
	s := &script{steps: []string{"-UNKNOWN lost", "*-1"}}
	err := ownedByFirst(t, Options{Addrs: []string{s.listen(t)}}).Write(t.Context(), "BLPOP", "jobs", 5).Err()
	if !errors.Is(err, ErrUnknown) || errors.Is(err, redis.Nil) {
		t.Errorf("got %v", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if ids := slices.Compact(s.ids); len(ids) != 1 {
		t.Errorf("the pop went under the IDs %v", ids)
	}
}

func TestAnEndlessPopOutlastsALostConnection(t *testing.T) {
	s := &script{steps: []string{hangUp, "*-1", "-EXPIRED old", "+job"}}
	err := ownedByFirst(t, Options{Addrs: []string{s.listen(t)}}).Write(t.Context(), "BLPOP", "jobs", 0).Err()
	if err != nil && !errors.Is(err, ErrUnknown) {
		t.Fatal(err)
	}
	knownbug.Expect(t, "Q303", err)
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
