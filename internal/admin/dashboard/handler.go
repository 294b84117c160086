package dashboard

import (
	"embed"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
)

//go:embed page
var page embed.FS

// Options configure a dashboard.
type Options struct {
	Client *api.Client
	// Cluster returns the cluster file as it is now.
	Cluster func() *cluster.Config
	// Users is set on a node, where they Identify each request. In the lab, Password stands for them.
	Users *auth.Users
	// Faults, which only the lab has, become switches on the page. Throwing one
	// needs Password, which the page takes from after the # in its address.
	Faults   []Fault
	Password string
}

// NewHandler serves the page at /, and all that it needs under /dashboard/.
func NewHandler(o Options) http.Handler {
	views := &watcher{turn: semaphore.NewWeighted(1), client: o.Client, cluster: o.Cluster, records: map[string]record{}}
	faults := &switches{faults: o.Faults, heals: map[int]func() error{}}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		http.ServeFileFS(w, r, page, "page/index.html")
	})
	mux.HandleFunc("GET /dashboard/{file}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, page, "page/"+r.PathValue("file"))
	})
	mux.HandleFunc("GET /dashboard/view.json", func(w http.ResponseWriter, r *http.Request) {
		encoded, err := views.current(r.Context())
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.Write(encoded)
	})
	var keys http.Handler = auth.Require(auth.Scan, o.notableKeys)
	if o.Users == nil {
		keys = auth.WithPassword(o.Password).Identify(keys)
	}
	mux.Handle("GET /dashboard/keys.json", keys)
	mux.HandleFunc("GET /dashboard/faults", faults.list)
	throw := auth.WithPassword(o.Password).Identify(auth.Require(auth.Operate, faults.throw)).ServeHTTP
	mux.HandleFunc("PUT /dashboard/faults/{number}", throw)
	mux.HandleFunc("DELETE /dashboard/faults/{number}", throw)
	return mux
}
