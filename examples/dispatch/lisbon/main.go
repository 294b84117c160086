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
	nodes := os.Getenv("HOLDFAST_NODES")
	if nodes == "" {
		log.Fatal("set HOLDFAST_NODES to host:port[,host:port...]")
	}
	client := dispatch.Connect(strings.Split(nodes, ","), os.Getenv("HOLDFAST_PASSWORD"), 10)
	city := dispatch.City{Redis: client, Name: "lisbon-" + rand.Text()[:8], Patience: time.Second}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	check(city.Free(ctx, "ana", belem))
	check(city.Free(ctx, "rui", airport))
	check(city.Move(ctx, "ana", chiado))

	_, err := city.Claim(ctx, dispatch.Trip{ID: "trip:1", Place: rossio})
	check(err)
	first, _, err := city.Await(ctx, "ana", "0")
	check(err)
	fmt.Println("ana is nearest and hears of", first.Trip.ID, "but does not answer")

	for passedOn := []dispatch.Offer(nil); len(passedOn) == 0; time.Sleep(100 * time.Millisecond) {
		passedOn, err = city.Reoffer(ctx)
		check(err)
	}
	second, _, err := city.Await(ctx, "rui", "0")
	check(err)
	fmt.Println("her time runs out, and rui hears of", second.Trip.ID)

	for _, offer := range []dispatch.Offer{first, second} {
		won, err := city.Accept(ctx, offer)
		check(err)
		fmt.Println(offer.Driver, "accepts, and gets the trip:", won)
	}
	crossTheRiver(ctx, city)
}

// crossTheRiver offers one trip in two cities, which have slots of their own.
func crossTheRiver(ctx context.Context, lisbon dispatch.City) {
	south, trip := lisbon, dispatch.Trip{ID: "trip:2", Place: chiado, City: lisbon.Name}
	south.Name = "almada-" + rand.Text()[:8]
	check(south.Free(ctx, "eva", almada))
	check(lisbon.Free(ctx, "ana", belem))
	for _, city := range []dispatch.City{south, lisbon} {
		offers, err := city.Claim(ctx, trip)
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
