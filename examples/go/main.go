// Command go assigns trips to drivers on a Holdfast cluster. See ../README.md.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/tarrow/holdfast/client"
)

const trips, drivers = 100, 60

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	if os.Getenv("HOLDFAST_NODES") == "" {
		return fmt.Errorf("set HOLDFAST_NODES to host:port[,host:port...]")
	}
	holdfast, err := client.New(client.Options{
		Addrs:    strings.Split(os.Getenv("HOLDFAST_NODES"), ","),
		Password: os.Getenv("HOLDFAST_PASSWORD"),
	})
	if err != nil {
		return err
	}
	defer holdfast.Close()

	// The {hash tag} puts a city's keys in one slot, so one command may change several.
	city := "{city-" + rand.Text()[:8] + "}"
	for i := range trips {
		trip, driver := fmt.Sprint("trip:", i), fmt.Sprint("driver:", i%drivers)
		// Pair them only if both are free. "" stands for an absent key.
		assigned, err := holdfast.Write(ctx, "MCAS", city+driver, "", trip, city+trip, "", driver).Bool()
		if err != nil {
			return fmt.Errorf("assign %s: %w", trip, err)
		}
		if !assigned {
			fmt.Println(trip, "must wait:", driver, "is busy")
			continue
		}
		if err := holdfast.Write(ctx, "INCR", city+"assigned").Err(); err != nil {
			return fmt.Errorf("count %s: %w", trip, err)
		}
		fmt.Println(trip, "goes to", driver)
		time.Sleep(20 * time.Millisecond)
	}
	count, err := holdfast.Read(ctx, "GET", city+"assigned").Int()
	if err != nil {
		return err
	}
	fmt.Printf("%d trips assigned to %d drivers\n", count, drivers)
	return nil
}
