package clients

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/tarrow/holdfast/examples/dispatch"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/resp"
)

// Each driver frees herself while her offer is open, as she does to decline it, or when her phone restarts.
func TestADeclinedOfferGoesToEveryDriverInTurnAndCannotBeAccepted(t *testing.T) {
	c, ctx := labtest.Start(t, lab.Options{Nodes: 1, Direct: true}), t.Context()
	for name, drivers := range map[string][]string{"three": {"ana", "rui", "eva"}, "one": {"ana"}} {
		city := dispatch.City{Redis: dispatch.Connect([]string{c.Node("n0").Client}, c.Password, 1), Name: name}
		defer city.Redis.Close()
		free := func(i int) { must(t, city.Free(ctx, drivers[i], dispatch.Place{Lon: 0.01 * float64(i)})) }
		for i := range drivers {
			free(i)
		}
		offers, err := city.Claim(ctx, dispatch.Trip{ID: "trip"})
		for i, driver := range drivers {
			if len(offers) != 1 || offers[0].Driver != driver {
				t.Fatalf("when it is the turn of %s, the offers are %v; %v", driver, offers, err)
			}
			free(i)
			if won, err := city.Accept(ctx, offers[0]); won || err != nil {
				t.Fatalf("%s is free for another trip, and has this one too; %v", driver, err)
			}
			offers, err = city.Reoffer(ctx)
		}
		if len(offers) != 1 {
			t.Fatalf("once all have declined, the offers are %v; %v", offers, err)
		}
		if won, err := city.Accept(ctx, offers[0]); !won {
			t.Errorf("the trip was dropped; %v", err)
		}
	}
}

func TestTheDispatcherLeavesAConnectionOnWhichItGetsClusterDown(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	serve := func(conn net.Conn, reply string) {
		defer conn.Close()
		reader := bufio.NewReader(conn)
		for command, err := resp.ReadReply(reader); err == nil; command, err = resp.ReadReply(reader) {
			if command.Elements[0].Text == "ONCE" {
				io.WriteString(conn, reply)
			} else {
				io.WriteString(conn, "-ERR unknown command\r\n")
			}
		}
	}
	go func() {
		for reply := "-CLUSTERDOWN cut off\r\n"; ; reply = ":1\r\n" {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			go serve(conn, reply)
		}
	}()
	client := dispatch.Connect([]string{listener.Addr().String()}, "", 1)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	must(t, dispatch.Once(ctx, client, "INCR", "n").Err())
}

func TestADriverHearsOnlyOfTheOfferThatSheHolds(t *testing.T) {
	c, ctx := labtest.Start(t, lab.Options{Nodes: 1, Direct: true}), t.Context()
	city := dispatch.City{Redis: dispatch.Connect([]string{c.Node("n0").Client}, c.Password, 1), Name: "city"}
	defer city.Redis.Close()
	for _, trip := range []string{"stale", "open"} {
		must(t, city.Free(ctx, "ana", dispatch.Place{}))
		_, err := city.Claim(ctx, dispatch.Trip{ID: trip})
		must(t, err)
	}
	if offer, _, err := city.Await(ctx, "ana", "0"); offer.Trip.ID != "open" {
		t.Errorf("she hears of %v; %v", offer, err)
	}
}
