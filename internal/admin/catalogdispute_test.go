package admin

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/divergence"
	"github.com/tarrow/holdfast/internal/node"
)

type nodeWithDisputedCatalog struct{ *fakeNode }

func (n nodeWithDisputedCatalog) Status() node.Status {
	status := n.fakeNode.Status()
	status.Catalog = &core.GroupStatus{Dispute: &divergence.Status{}}
	return status
}

func TestADisputeInTheCatalogIsCounted(t *testing.T) {
	metrics := httptest.NewRecorder()
	handlerWithUsers(nodeWithDisputedCatalog{&fakeNode{}}, auth.WithPassword("")).ServeHTTP(metrics, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	if !strings.Contains(metrics.Body.String(), "holdfast_replicas_in_dispute 1") {
		t.Error("the gauge misses it")
	}
}
