package gateway

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/node"
)

// failFor has a backend give an error for some time, and OK from then on.
func (b *backend) failFor(d time.Duration, word string) {
	until := time.Now().Add(d)
	b.intercept = func(call *node.Call) {
		if time.Now().Before(until) {
			call.End(errorf(word+" for a while"), core.Refused)
		} else {
			call.Done([]byte("+OK\r\n"))
		}
	}
}

func TestSocketIOsMessagesWaitOutACut(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
		b.failFor(4*time.Second, "CLUSTERDOWN")
		c.send("PUBLISH news text").expect("CLUSTERDOWN...")
		c.sendAndStart("PUBLISH socket.io#/# a").send("SPUBLISH socket.io#/#room# b", "PING").expect("0", "0", "PONG")
	})
}

func TestSocketIOIsDisconnectedRatherThanRefused(t *testing.T) {
	for _, word := range []string{"UNKNOWN", "CLUSTERDOWN"} {
		onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
			b.failFor(time.Hour, word)
			c.send("PING", "PUBLISH socket.io#/# a", "INCR k").expect("PONG")
			if word == "CLUSTERDOWN" {
				g.Shutdown(context.Background())
			}
			if rest, err := io.ReadAll(c.reader); len(rest) > 0 || err != nil {
				t.Errorf("after %s the client got %q, %v", word, rest, err)
			}
		})
	}
}

func TestBullMQIsToldToRetryACompletion(t *testing.T) {
	for _, word := range []string{"UNKNOWN", "CLUSTERDOWN", "TRYAGAIN"} {
		onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
			b.failFor(time.Hour, word)
			for key, want := range map[string]bool{"{q}:completed": true, "{q}:active": false} {
				got := c.send("EVAL return 2 {q}:stalled " + key).next()
				if !strings.HasPrefix(got, word) || strings.Contains(got, "ECONNREFUSED") != want {
					t.Errorf("a script on %s got %q", key, got)
				}
			}
		})
	}
}

func TestBullMQIsToldToRetryACompletionThatWasTooMuchWork(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, _ *backend, _ *Gateway, c *client) {
		for key, want := range map[string]bool{"{q}:completed": true, "{q}:active": false} {
			got := c.send("EVAL repeat(redis.sha1hex)('')until(false) 2 {q}:stalled " + key).next()
			if !strings.Contains(got, "too much work") || strings.Contains(got, "ECONNREFUSED") != want {
				t.Errorf("a script on %s got %q", key, got)
			}
		}
	})
}

func TestNoLibraryIsInvitedToResendAReadFromDollar(t *testing.T) {
	for _, library := range []string{"go-redis", "ioredis", "redis-py"} {
		onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
			b.failFor(time.Hour, "TRYAGAIN")
			c.send("CLIENT SETINFO LIB-NAME " + library).expect("OK")
			c.send("XREAD BLOCK 10 STREAMS s $").expect("TRYAGAIN\tfor a while")
			c.send("XREAD BLOCK 10 STREAMS s 5").expect("TRYAGAIN for a while")
			b.failFor(time.Hour, "CLUSTERDOWN")
			for _, gap := range []string{"\t", " ", "\t"} { // only the usual wording makes a cluster client leave the node
				c.send("XREAD BLOCK 10 STREAMS s $").expect("CLUSTERDOWN" + gap + "for a while")
			}
			time.Sleep(16 * time.Second)
			c.send("XREAD BLOCK 10 STREAMS s $").expect("CLUSTERDOWN\tfor a while")
		})
	}
}

func TestGoRedisIsNotInvitedToResendAWriteThatOthersFollow(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
		b.failFor(time.Hour, "CLUSTERDOWN")
		c.send("CLIENT SETINFO LIB-NAME go-redis").expect("OK")
		c.send("PING", "RPUSH k 1", "RPUSH k 2").expect("PONG", "CLUSTERDOWN", "CLUSTERDOWN for a while")
	})
}

func TestSocketIOWaitsOutFullDisksAndHoldsLittleMeanwhile(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
		b.failFor(4*time.Second, "OOM")
		c.sendAndStart("PUBLISH socket.io#/# a")
		began := time.Now()
		if c.send("PUBLISH socket.io#/# " + strings.Repeat("b", 50<<10)); time.Since(began) < 3*time.Second {
			t.Error("the node read on behind a message that had been refused")
		}
		c.expect("0", "0")
	})
}

func TestSocketIOsClusterClientIsSentAwayFromANodeThatIsCutOff(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
		b.failFor(4*time.Second, "CLUSTERDOWN")
		c.send("CLIENT SETINFO LIB-NAME ioredis", "PUBLISH socket.io#/# a").expect("OK")
		if next, err := c.reader.ReadByte(); err != io.EOF {
			t.Errorf("the client got %q, %v", next, err)
		}
	})
}

func TestSocketIOsLargeMessageWaitsOutAShortageOfMemory(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		b.failFor(0, "")
		shortage := 2 * g.commands.limit
		g.commands.add(draw{bytes: shortage})
		time.AfterFunc(4*time.Second, func() { g.commands.add(draw{bytes: -shortage}) })
		go c.send("PUBLISH socket.io#/# " + strings.Repeat("m", 100_000))
		c.expect("0")
		time.Sleep(5 * time.Second)
		g.commands.add(draw{bytes: shortage})
		go c.send("PUBLISH news " + strings.Repeat("m", 100_000))
		c.expect("TRYAGAIN this node has no memory...")
	})
}

func TestAMessageThatWaitsForMemoryHoldsUpNoShutdown(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, _ *backend, g *Gateway, c *client) {
		g.commands.add(draw{bytes: 2 * g.commands.limit})
		go io.WriteString(c, "*3\r\n$7\r\nPUBLISH\r\n$12\r\nsocket.io#/#\r\n$100000\r\nmm")
		go io.Copy(io.Discard, c.reader)
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), promised)
		defer cancel()
		if g.Shutdown(ctx); ctx.Err() != nil {
			t.Error("the gateway waited for the message")
		}
	})
}

// ioredis's cluster client tries a command sixteen times.
func TestSocketIOsClusterClientOutlastsALongOutage(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, _ *client) {
		b.failFor(time.Minute, "CLUSTERDOWN")
		symptom := errors.New("the client has used up its tries")
		for tries := 0; tries < 16 && symptom != nil; tries++ {
			c := connect(t, g).send("CLIENT SETINFO LIB-NAME ioredis", "PUBLISH socket.io#/# a").expect("OK")
			if reply, _ := c.reader.ReadString('\n'); reply == ":0\r\n" {
				symptom = nil
			} else if reply != "" {
				t.Errorf("the client got %q", reply)
			}
			c.Close()
		}
		knownbug.Expect(t, "Q307", symptom)
	})
}

func TestSocketIOsCountOfServersWaitsOutACut(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
		b.failFor(4*time.Second, "CLUSTERDOWN")
		c.send("CLIENT SETINFO LIB-NAME ioredis", "CLIENT MAINT_NOTIFICATIONS ON").expect("OK").next()
		c.send("PUBSUB NUMSUB socket.io-request#/#").expect("[socket.io-request#/# 0]")
	})
}

func TestAWriteThatWaitedUnreadBehindSocketIOIsRefused(t *testing.T) {
	onFakeClock(t, Options{}, func(t *testing.T, b *backend, _ *Gateway, c *client) {
		b.failFor(4*time.Second, "CLUSTERDOWN")
		c.sendAndStart("PUBLISH socket.io#/# a").send("SET k stale").expect("0", "TRYAGAIN...")
		time.Sleep(time.Second)
		c.send("SET k new").expect("OK")
	})
}
