package gateway

import (
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// Each connection may hold a little of each budget without drawing on it. A node aims to need under 1 GB in all.
func TestTheConnectionsAllowancesFitInANodesMemory(t *testing.T) {
	const nodeMemory = 1e9
	held := 0
	for _, spent := range []*budget{{}, {}} { // of commands and of replies, with nothing left
		for range DefaultMaxClients {
			if connection := (account{shared: spent}); connection.take(allowance) {
				held += connection.held
			}
		}
	}
	var symptom error
	if held > nodeMemory {
		symptom = fmt.Errorf("%d connections may hold %d MiB beyond the budgets", DefaultMaxClients, held>>20)
	}
	knownbug.Expect(t, "K64", symptom)
}
