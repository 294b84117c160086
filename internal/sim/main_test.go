package sim

import (
	"os"
	"testing"
)

func TestMain(m *testing.M) { os.Exit(RunTests(m.Run)) }
