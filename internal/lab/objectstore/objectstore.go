// Package objectstore gives a test a real S3-compatible server, SeaweedFS, behind a proxy that can spoil requests.
// Everything listens on loopback, and the environment that it gives keeps a client from asking any other host.
package objectstore

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
)

// Bucket is the URL of the one bucket, which is empty at first.
const Bucket = "s3://backups"

const identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}], "actions": ["Admin"]}]}`

// Fault is what the proxy does to one request.
type Fault int

// The faults.
const (
	None      Fault = iota
	Refuse          // it answers 503, and the server sees nothing
	Deny            // it answers 403, which no client tries again
	LoseReply       // the server acts, and the connection then breaks
	CutShort        // the connection breaks in the middle of the reply
	CutChunks       // the same, with a reply that gives no length
	CutUnseen       // the same, with a reply that ends only with its connection
	Hang            // nothing comes until the client gives up
	Delay           // the request is passed on late
)

// Server is a running store.
type Server struct {
	// Env is what a client needs in its environment, as NAME=value.
	Env    []string
	choose atomic.Pointer[func(*http.Request) Fault]
}

// Spoil has a function choose the fault of each later request. It is called from many goroutines.
func (s *Server) Spoil(choose func(*http.Request) Fault) { s.choose.Store(&choose) }

// Start skips the test unless the program weed is on the path.
func Start(t *testing.T) *Server {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("needs weed, from SeaweedFS; .ci/run installs it")
	}
	dir, s := t.TempDir(), new(Server)
	s.Spoil(func(*http.Request) Fault { return None })
	target := &url.URL{Scheme: "http", Host: startServer(t, dir)}
	direct := &http.Transport{DisableCompression: true}
	proxy := &httputil.ReverseProxy{Transport: direct, ErrorLog: log.New(io.Discard, "", 0), Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(target)
		r.Out.Host = r.In.Host // it is signed
	}}
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, (*s.choose.Load())(r), proxy) }))
	t.Cleanup(func() { front.CloseClientConnections(); front.Close(); direct.CloseIdleConnections() })
	s.Env = Env(front.URL)
	return s
}

// Env is the environment of a client that asks one endpoint, and no other host.
func Env(endpoint string) []string {
	return []string{
		"AWS_ENDPOINT_URL=" + endpoint, "AWS_ENDPOINT_URL_S3=" + endpoint, "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=false", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=test-key", "AWS_SECRET_ACCESS_KEY=test-secret", "AWS_SESSION_TOKEN=", "AWS_REGION=us-east-1", "AWS_PROFILE=",
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}

func serve(w http.ResponseWriter, r *http.Request, fault Fault, proxy http.Handler) {
	switch fault {
	case Refuse:
		_, _ = io.Copy(io.Discard, r.Body)
		http.Error(w, "slow down", http.StatusServiceUnavailable)
	case Deny:
		http.Error(w, "denied", http.StatusForbidden)
	case LoseReply, CutShort, CutChunks, CutUnseen:
		reply := httptest.NewRecorder()
		if proxy.ServeHTTP(reply, r); fault != LoseReply && reply.Body.Len() > 1 {
			for name, values := range reply.Header() {
				w.Header()[name] = values
			}
			if fault != CutShort {
				w.Header().Del("Content-Length")
			}
			if fault == CutUnseen {
				w.Header().Set("Transfer-Encoding", "identity")
			}
			w.WriteHeader(reply.Code)
			_, _ = w.Write(reply.Body.Bytes()[:reply.Body.Len()/2])
			w.(http.Flusher).Flush()
		}
		panic(http.ErrAbortHandler)
	case Hang:
		_, _ = io.Copy(io.Discard, r.Body)
		<-r.Context().Done()
	case Delay:
		time.Sleep(200 * time.Millisecond)
		fallthrough
	default:
		proxy.ServeHTTP(w, r)
	}
}

// startServer returns the address of its S3 port, once the bucket is there.
func startServer(t *testing.T, dir string) string {
	ports, args := map[string]uint16{}, []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0", "-filer", "-filer.localSocket=" + filepath.Join(dir, "filer"),
		"-s3", "-s3.config=" + filepath.Join(dir, "identities.json"), "-s3.port.iceberg=0", "-s3.localSocket=" + filepath.Join(dir, "s3"),
	}
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{part + ".port", part + ".port.grpc"} {
			port, release, err := lab.ReservePort()
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(release)
			ports[flag], args = port, append(args, fmt.Sprintf("-%s=%d", flag, port))
		}
	}
	if err := os.WriteFile(filepath.Join(dir, "identities.json"), []byte(identities), 0o600); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	server := exec.Command("weed", args...)
	server.Dir, server.Env, server.Stdout, server.Stderr = dir, []string{"HOME=" + dir}, &output, &output
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	stop := func() { _, _ = server.Process.Kill(), server.Wait() }
	t.Cleanup(stop)
	// A file under /buckets makes the bucket, and needs every part of the server but the last.
	seed, address := fmt.Sprintf("http://127.0.0.1:%d/buckets/backups/.ready", ports["filer.port"]), fmt.Sprint("127.0.0.1:", ports["s3.port"])
	for began := time.Now(); !succeeds(http.MethodPut, seed) || !succeeds(http.MethodGet, "http://"+address+"/status"); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			stop()
			t.Fatalf("weed did not start:\n%s", &output)
		}
	}
	return address
}

func succeeds(method, url string) bool {
	request, _ := http.NewRequest(method, url, strings.NewReader("ready")) // the URL is well formed
	response, err := (&http.Client{Timeout: 10 * time.Second}).Do(request)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode < http.StatusMultipleChoices
}
