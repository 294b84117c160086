package core_test

import (
	"os"
	"testing"

	"github.com/tarrow/holdfast/internal/sim"
)

func TestMain(m *testing.M) { os.Exit(sim.RunTests(m.Run)) }
