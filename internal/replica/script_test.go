package replica_test

import (
	"testing"

	"github.com/tarrow/holdfast/internal/replica/replicatest"
	"github.com/tarrow/holdfast/internal/sim/script"
)

// TestScripts runs the golden scripts. Packages script and replicatest explain them.
func TestScripts(t *testing.T) { script.Walk(t, "testdata/scripts", replicatest.Start) }
