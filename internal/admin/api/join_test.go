package api

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
)

func TestAJoinBelievesOnlyAReplyToItsOwnRequestUnderItsOwnKey(t *testing.T) {
	for name, reply := range map[string]func(request Signed) (Signed, error){
		"another key":     func(request Signed) (Signed, error) { return Sign(link.Key{2}, nil, request.MAC) },
		"another request": func(Signed) (Signed, error) { return Sign(link.Key{1}, nil, []byte("earlier")) },
		"an echo":         func(request Signed) (Signed, error) { return request, nil },
	} {
		seed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var request Signed
			errRead := json.NewDecoder(r.Body).Decode(&request)
			signed, errSign := reply(request)
			if err := errors.Join(errRead, errSign, json.NewEncoder(w).Encode(signed)); err != nil {
				t.Error(err)
			}
		}))
		_, err := NewClient("", nil).Join(t.Context(), cluster.Node{HTTP: seed.Listener.Addr().String()}, link.Key{1}, JoinRequest{})
		if seed.Close(); !errors.Is(err, ErrDenied) {
			t.Errorf("%s: the error is %v", name, err)
		}
	}
}

func TestSeedsAreReadAsPeopleWriteThem(t *testing.T) {
	got, err := ParseSeeds([]string{"n0", " n1:80", "https://n2:81/", "[::1]"})
	if want := []string{"n0:7200", "n1:80", "n2:81", "[::1]:7200"}; !slices.Equal(got, want) {
		t.Errorf("the seeds are %v, %v; want %v", got, err, want)
	}
}
