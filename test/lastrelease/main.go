// Lastrelease builds the last release's holdfast into a file, for tests that import nothing of Holdfast's.
//
//	go run ./test/lastrelease FILE
//
// In a checkout that lacks the release's commit, the working tree stands in for it.
package main

import (
	"context"
	"errors"
	"log"
	"os"

	"github.com/tarrow/holdfast/internal/lab/mutant"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: lastrelease FILE")
	}
	if err := build(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func build(ctx context.Context, binary string) error {
	root, err := mutant.Root()
	if err != nil {
		return err
	}
	if err = mutant.BuildRelease(ctx, root, mutant.LastRelease, nil, binary); !errors.Is(err, mutant.ErrNoHistory) {
		return err
	}
	log.Printf("%v, so the working tree stands in for it", err)
	return mutant.Build(ctx, root, nil, "./cmd/holdfast", binary)
}
