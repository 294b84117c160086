package importer

import (
	"fmt"
	"strings"
	"testing"
)

func TestALoneClusterNodeIsReachedAtTheGivenHost(t *testing.T) {
	s := &source{endpoint: Endpoint{Addresses: []string{"redis.example:6379"}}}
	for announced, want := range map[string]string{":7000": "redis.example:7000", "other.example:7000": "other.example:7000"} {
		if got := s.reachable(announced); got != want {
			t.Errorf("%s became %s", announced, got)
		}
	}
}

func TestEveryProblemIsNamedAndFewAreHeld(t *testing.T) {
	var out strings.Builder
	r := &report{out: &out, problems: map[string]string{}}
	for i := range 2 * heldProblems {
		r.keyProblem(fmt.Sprint(i), "why")
	}
	if counted := r.list(); counted != 2*heldProblems || strings.Count(out.String(), "\n") != counted || len(r.problems) > heldProblems {
		t.Errorf("%d were counted, %d named and %d held", counted, strings.Count(out.String(), "\n"), len(r.problems))
	}
}
