package files

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab/objectstore"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writing(contents []byte, failure error) func(io.Writer) error {
	return func(w io.Writer) error {
		for piece := range slices.Chunk(contents, 1<<20) {
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return failure
	}
}

// behaves makes the calls that backups rely on, in a directory that is empty.
func behaves(t *testing.T, dir string) {
	large := make([]byte, 2*partBytes+12345)
	rand.NewChaCha8([32]byte{}).Read(large)
	must(t, MakeDir(dir))
	if _, err := Read(Join(dir, "small")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("reading a missing file gave %v", err)
	}
	for name, contents := range map[string][]byte{"empty": nil, "small": []byte("lisbon"), "large": large} {
		must(t, Save(Join(dir, name), writing(contents, nil)))
		if err := Save(Join(dir, name), writing(append([]byte("x"), contents...), io.ErrUnexpectedEOF)); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a stream that broke off gave %v", err)
		}
		if got, err := Read(Join(dir, name)); err != nil || !bytes.Equal(got, contents) {
			t.Errorf("%s has %d bytes, %v; want %d", name, len(got), err, len(contents))
		}
	}
	once := Join(dir, "inner", "once")
	must(t, errors.Join(Create(once, []byte("mine")), Create(once, []byte("mine"))))
	if err := Create(once, []byte("theirs")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a rival's Create gave %v", err)
	}
	must(t, errors.Join(Remove(Join(dir, "small")), Remove(Join(dir, "small"))))
	if names, err := List(dir + "/"); !slices.Equal(names, []string{"empty", "inner", "large"}) {
		t.Errorf("the directory has %q, %v", names, err)
	}
	must(t, RemoveAll(Join(dir, "inner")))
	if names, err := List(Join(dir, "inner")); len(names) > 0 || err != nil {
		t.Errorf("a directory that was removed has %q, %v", names, err)
	}
}

func TestLocalFiles(t *testing.T) { behaves(t, Join(t.TempDir(), "new")) }

// use has later calls go to the store that some settings name.
func use(t *testing.T, settings []string) {
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	connected.Store(nil)
}

// useMock has later calls go to a handler.
func useMock(t *testing.T, handler http.HandlerFunc) {
	mock := httptest.NewServer(handler)
	t.Cleanup(mock.Close)
	use(t, objectstore.Env(mock.URL))
}

// O1206.
func TestAListingThatIsCutShortIsAskedForAgain(t *testing.T) {
	const listing = `<?xml version="1.0" encoding="UTF-8"?><ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>file</Key></Contents></ListBucketResult>`
	var asked sync.Map
	useMock(t, func(w http.ResponseWriter, r *http.Request) { // the bucket's name says how and where to cut the first reply
		framing, kept, _ := strings.Cut(strings.Trim(r.URL.Path, "/"), "-")
		if _, again := asked.LoadOrStore(r.URL.Path, true); again {
			_, _ = io.WriteString(w, listing)
			return
		}
		length, _ := strconv.Atoi(kept)
		w.Header().Set("Transfer-Encoding", framing)
		_, _ = io.WriteString(w, listing[:length])
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	})
	var calls sync.WaitGroup
	for length := range len(listing) {
		for _, framing := range []string{"chunked", "identity"} {
			calls.Go(func() {
				names, err := List(fmt.Sprintf("s3://%s-%d", framing, length))
				if isRefused := err != nil && framing == "identity"; !isRefused && !slices.Equal(names, []string{"file"}) {
					t.Errorf("with a %s reply that ends after %d bytes, the directory has %q, %v", framing, length, names, err)
				}
			})
		}
	}
	calls.Wait()
}

// O1215.
func TestRenewedCredentialsAreReadOnceTheOldOnesFail(t *testing.T) {
	var valid atomic.Value
	useMock(t, func(w http.ResponseWriter, r *http.Request) {
		if !strings.Contains(r.Header.Get("Authorization"), fmt.Sprintf("Credential=%s/", valid.Load())) {
			http.Error(w, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
		}
	})
	for _, key := range []string{"first", "renewed"} {
		valid.Store(key)
		t.Setenv("AWS_ACCESS_KEY_ID", key)
		if Create("s3://backups/file", nil) != nil {
			must(t, Create("s3://backups/file", nil))
		}
	}
}

// first spoils the next request that has a method, and no other.
func first(fault objectstore.Fault, method string) func(*http.Request) objectstore.Fault {
	var done atomic.Bool
	return func(r *http.Request) objectstore.Fault {
		if r.Method == method && !done.Swap(true) {
			return fault
		}
		return objectstore.None
	}
}

func TestObjectStorage(t *testing.T) {
	store := objectstore.Start(t)
	shortenStallLimit(t, 2*time.Second) // a part that hangs is given nine times that
	use(t, store.Env)
	t.Run("sound", func(t *testing.T) { behaves(t, objectstore.Bucket+"/sound") })

	t.Run("every second request fails", func(t *testing.T) {
		faults := []objectstore.Fault{objectstore.Refuse, objectstore.LoseReply, objectstore.CutShort, objectstore.LoseReply, objectstore.CutShort}
		var count atomic.Int64
		store.Spoil(func(*http.Request) objectstore.Fault {
			switch n := int(count.Add(1)); {
			case n == 5:
				return objectstore.Hang
			case n%2 == 1:
				return faults[n/2%len(faults)]
			}
			return objectstore.None
		})
		behaves(t, objectstore.Bucket+"/faulty")
	})

	// O1206.
	t.Run("a reply that is cut short is never taken for the whole", func(t *testing.T) {
		dir, contents := objectstore.Bucket+"/cut", bytes.Repeat([]byte("lisbon"), 1000)
		must(t, Save(Join(dir, "file"), writing(contents, nil)))
		for _, fault := range []objectstore.Fault{objectstore.CutShort, objectstore.CutChunks, objectstore.CutUnseen} {
			store.Spoil(first(fault, http.MethodGet))
			if got, err := Read(Join(dir, "file")); err != nil || !bytes.Equal(got, contents) {
				t.Errorf("after fault %d, the file has %d bytes, %v", fault, len(got), err)
			}
		}
	})

	t.Run("nothing is saved or missing unless the store says so", func(t *testing.T) {
		store.Spoil(func(*http.Request) objectstore.Fault { return objectstore.Refuse })
		path := objectstore.Bucket + "/sound/large"
		var calls sync.WaitGroup
		for _, call := range []func() error{
			func() error { return Save(path, writing(nil, nil)) }, func() error { return Create(path, nil) },
			func() error { return Check(path) }, func() error { _, err := List(path); return err },
		} {
			calls.Go(func() {
				if err := call(); err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
					t.Errorf("a store that refuses everything gave %v", err)
				}
			})
		}
		calls.Wait()
	})

	store.Spoil(func(*http.Request) objectstore.Fault { return objectstore.None })
	for _, url := range []string{"s3://", "s3://key:secret@backups/x", "s3://backups/x?key=secret"} {
		if _, err := List(url); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("listing %s gave %v", url, err)
		}
	}
}
