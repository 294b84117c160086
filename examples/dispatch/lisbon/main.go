// Command lisbon follows two trips through package dispatch. See ../../README.md.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/tarrow/holdfast/examples/dispatch"
)

var (
	airport = dispatch.Place{Lon: -9.134, Lat: 38.774}
	almada  = dispatch.Place{Lon: -9.157, Lat: 38.680}
	belem   = dispatch.Place{Lon: -9.216, Lat: 38.692}
	chiado  = dispatch.Place{Lon: -9.142, Lat: 38.711}
	rossio  = dispatch.Place{Lon: -9.139, Lat: 38.714}
)

func main() {
	nodes := strings.Split(os.Getenv("HOLDFAST_NODES"), ",")
	if nodes[0] == "" {
		log.Fatal("set HOLDFAST_NODES to host:port[,host:port...]")
	}
	office := dispatch.City{Name: "lisbon-" + rand.Text()[:8], Patience: time.Second}
	phones := office
	if password := os.Getenv("OFFICE_PASSWORD"); password != "" {
		office.Redis, office.Alarms = dispatch.ConnectAs("office", nodes, password, 10), true
		phones.Redis = dispatch.ConnectAs("phones", nodes, os.Getenv("PHONES_PASSWORD"), 10)
	} else {
		office.Redis = dispatch.Connect(nodes, os.Getenv("HOLDFAST_PASSWORD"), 10)
		phones.Redis = office.Redis
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	check(phones.Free(ctx, "ana", belem))
	check(phones.Free(ctx, "rui", airport))
	check(phones.Move(ctx, "ana", chiado))

	_, err := office.Claim(ctx, dispatch.Trip{ID: "trip:1", Place: rossio})
	check(err)
	first, _, err := phones.Await(ctx, "ana", "0")
	check(err)
	fmt.Println("ana is nearest and hears of", first.Trip.ID, "but does not answer")

	go reoffer(ctx, office)
	second, _, err := phones.Await(ctx, "rui", "0")
	check(err)
	fmt.Println("her time runs out, and rui hears of", second.Trip.ID)

	for _, offer := range []dispatch.Offer{first, second} {
		won, err := phones.Accept(ctx, offer)
		check(err)
		fmt.Println(offer.Driver, "accepts, and gets the trip:", won)
	}
	crossTheRiver(ctx, office, phones)
}

// reoffer passes an overdue offer on: when its alarm expires, or else by asking until there is one.
func reoffer(ctx context.Context, office dispatch.City) {
	if office.Alarms {
		if err := office.KeepReoffering(ctx); ctx.Err() == nil {
			log.Fatal(err)
		}
		return
	}
	for passedOn := []dispatch.Offer(nil); len(passedOn) == 0; time.Sleep(100 * time.Millisecond) {
		var err error
		passedOn, err = office.Reoffer(ctx)
		check(err)
	}
}

// crossTheRiver offers one trip in two cities, which have slots of their own.
func crossTheRiver(ctx context.Context, office, phones dispatch.City) {
	south, trip := phones, dispatch.Trip{ID: "trip:2", Place: chiado, City: office.Name}
	south.Name = "almada-" + rand.Text()[:8]
	check(south.Free(ctx, "eva", almada))
	check(phones.Free(ctx, "ana", belem))
	for _, city := range []dispatch.City{south, phones} {
		office.Name = city.Name
		offers, err := office.Claim(ctx, trip)
		check(err)
		won, err := city.Accept(ctx, offers[0])
		check(err)
		fmt.Println(offers[0].Driver, "accepts", trip.ID, "on the border, and gets it:", won)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
