package invariant

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// Costly says whether to make the checks that take time. It is set in tests, but not while they run benchmarks, and in a
// program that is built with -race or with -tags checks. A check must change nothing that the program does.
var Costly = isCheckedBuild || testing.Testing() && !slices.ContainsFunc(os.Args, asksForBenchmarks)

func asksForBenchmarks(arg string) bool { return strings.HasPrefix(arg+"=", "-test.bench=") }
