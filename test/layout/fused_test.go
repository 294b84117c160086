package layout

import (
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// On arm64 the compiler fuses a product with a sum unless it is told not to, and the result then differs from amd64's.
func TestNoCommandFusesAProductWithASum(t *testing.T) {
	if os.Getenv("HOLDFAST_FULL") != "1" {
		t.Skip("it compiles for another processor; set HOLDFAST_FULL=1")
	}
	build := exec.CommandContext(t.Context(), "go", "build", "-gcflags=-S", module+"internal/kv/...", module+"internal/script/...")
	build.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	assembly, err := build.CombinedOutput()
	if err != nil || !regexp.MustCompile(`\bFMULD\b`).Match(assembly) {
		t.Fatalf("the compiler ended with %v, after %.500s", err, assembly)
	}
	for _, line := range regexp.MustCompile(`\(\S+\)\s+FN?M(ADD|SUB)[DS]\b`).FindAll(assembly, -1) {
		t.Errorf("%s: wrap the product in float64()", line)
	}
}
