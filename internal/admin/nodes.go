package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/link"
)

const maxJoinBytes = 4 << 10

// Registry is the part of a *node.Node that knows the cluster's nodes.
type Registry interface {
	Description() cluster.Description
	ProposeChange(context.Context, cluster.Proposal) error
	LearnRegister(cluster.Register)
	Testify() (core.Testimony, error)
}

func (h *handler) describe(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(h.Registry.Description())
}

// join needs the cluster key and no password, since whoever has the key can be a node.
func (h *handler) join(w http.ResponseWriter, r *http.Request) {
	var signed api.Signed
	var request api.JoinRequest
	if json.NewDecoder(http.MaxBytesReader(w, r.Body, maxJoinBytes)).Decode(&signed) != nil || json.Unmarshal(signed.Body, &request) != nil {
		http.Error(w, "the request to join is malformed, or over 4 KiB", http.StatusBadRequest)
		return
	}
	keys := h.Keys().Accepted()
	used := slices.IndexFunc(keys, func(key link.Key) bool { return signed.SignedWith(key, nil) })
	if used < 0 {
		http.Error(w, "its cluster has another key; check --seed, and copy the key file from one of the cluster's nodes", http.StatusForbidden)
		return
	}
	switch p := request.Proposal; {
	case p == nil:
		h.takeOffer(r.Context(), request, keys[used])
	case request.Cluster != h.Registry.Description().Register.Cluster:
		http.Error(w, "the request names another cluster than this node now knows of", http.StatusServiceUnavailable)
		return
	case !h.proposeChange(w, r, *p):
		return
	}
	reply, err := h.answerJoin(request, keys[used], signed.MAC)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(reply)
}

func (h *handler) answerJoin(request api.JoinRequest, key link.Key, mac []byte) (api.Signed, error) {
	if !request.Testify {
		return api.Sign(key, h.Registry.Description(), mac)
	}
	testimony, err := h.Registry.Testify()
	if err != nil {
		return api.Signed{}, err
	}
	return api.Sign(key, testimony, mac)
}

// takeOffer fetches a newer register of this node's own cluster. A node that has no cluster ID takes none, since the caller may be left from an earlier cluster.
func (h *handler) takeOffer(ctx context.Context, request api.JoinRequest, key link.Key) {
	own, offer := h.Registry.Description().Register, request.Offer
	if offer == nil || own.Cluster == 0 || request.Cluster != own.Cluster || offer.Revision <= own.Revision {
		return
	}
	// If that fails, the caller offers it again.
	if described, err := h.Peers.Join(ctx, cluster.Node{Name: offer.Seed, HTTP: offer.Seed}, key, api.JoinRequest{}); err == nil {
		h.Registry.LearnRegister(described.Register)
	}
}

func (h *handler) forget(w http.ResponseWriter, r *http.Request) {
	h.proposeChange(w, r, cluster.Proposal{Kind: cluster.Forget, Node: cluster.Node{Name: r.PathValue("name")}, FileIsCurrent: r.URL.Query().Get("file") == "current"})
}

// proposal reports whether a proposal was granted, and otherwise answers the request.
func (h *handler) proposeChange(w http.ResponseWriter, r *http.Request, p cluster.Proposal) bool {
	ctx, cancel := context.WithTimeout(r.Context(), api.StepLimit)
	defer cancel()
	err := h.Registry.ProposeChange(ctx, p)
	switch _, refused := errors.AsType[cluster.Refused](err); {
	case err == nil:
		h.Logger.Info("the catalog has recorded a change of the cluster's nodes or groups", "change", p.Kind, "subject", p.Subject(), "from", r.RemoteAddr)
	case refused:
		http.Error(w, err.Error(), http.StatusConflict)
	case errors.Is(err, cluster.ErrInDoubt):
		http.Error(w, err.Error(), http.StatusGatewayTimeout)
	default:
		http.Error(w, err.Error()+"; nothing was changed. See holdfast doctor, and try again", http.StatusServiceUnavailable)
	}
	return err == nil
}
