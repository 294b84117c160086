package files

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// partsStore takes uploads in parts, and keeps only their sizes. Its functions may be nil.
type partsStore struct {
	readPart func(io.Reader) int64
	join     func(http.ResponseWriter)

	mu    sync.Mutex
	sizes map[string]int64 // by the part's number
	mark  string
}

func (s *partsStore) serve(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch query := r.URL.Query(); {
	case query.Has("uploads"):
		s.sizes, s.mark = map[string]int64{}, r.Header.Get("X-Amz-Meta-"+uploadMark)
		_, _ = io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case query.Has("partNumber") && s.readPart != nil:
		s.sizes[query.Get("partNumber")] = s.readPart(r.Body)
	case query.Has("partNumber"):
		s.sizes[query.Get("partNumber")], _ = io.Copy(io.Discard, r.Body)
	case r.Method == http.MethodHead:
		w.Header().Set("X-Amz-Meta-"+uploadMark, s.mark)
	case r.Method == http.MethodPost && s.join != nil:
		s.join(w)
	case r.Method == http.MethodPost:
		_, _ = io.WriteString(w, joined)
	}
}

const joined = "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>"

// zeros writes so many bytes, in pieces that do not divide a part, and counts them.
func zeros(size int, written *atomic.Int64) func(io.Writer) error {
	return func(w io.Writer) error {
		for piece := range slices.Chunk(make([]byte, size), 100_003) {
			if _, err := w.Write(piece); err != nil {
				return err
			}
			written.Add(int64(len(piece)))
		}
		return nil
	}
}

func shortenStallLimit(t *testing.T, to time.Duration) {
	was := stallLimit
	stallLimit = to
	t.Cleanup(func() { stallLimit = was })
}

// O1208.
func TestEveryPartButTheLastHasOneSize(t *testing.T) {
	store := new(partsStore)
	useMock(t, store.serve)
	for _, last := range []int64{1, partBytes} {
		must(t, Save("s3://backups/file", zeros(2*partBytes+int(last), new(atomic.Int64))))
		store.mu.Lock()
		if s := store.sizes; len(s) != 3 || s["1"] != partBytes || s["2"] != partBytes || s["3"] != last {
			t.Errorf("the parts had %v bytes", s)
		}
		store.mu.Unlock()
	}
}

// O1209. Whoever feeds an upload must never stand still for a whole part, nor get far ahead of the line.
func TestAWriterKeepsPaceWithThePartThatIsLeaving(t *testing.T) {
	var written atomic.Int64
	var first sync.Once
	store := &partsStore{readPart: func(part io.Reader) (size int64) {
		first.Do(func() {
			size, _ = io.CopyN(io.Discard, part, 1<<20)
			for began := time.Now(); written.Load() < partBytes+size/2; time.Sleep(time.Millisecond) {
				if time.Since(began) > 5*time.Second {
					t.Error("the writer stands still, though the part is leaving")
					break
				}
			}
			if time.Sleep(100 * time.Millisecond); written.Load() > 2*partBytes {
				t.Errorf("%d bytes are held, and only %d have left", written.Load(), size)
			}
		})
		rest, _ := io.Copy(io.Discard, part)
		return size + rest
	}}
	useMock(t, store.serve)
	must(t, Save("s3://backups/file", zeros(3*partBytes, &written)))
}

// O1209. The line here takes a part into its buffers at once, and then needs longer than the limit to deliver it.
func TestAPartThatWaitsInBuffersIsNotSentAgain(t *testing.T) {
	shortenStallLimit(t, time.Second)
	var parts atomic.Int64
	useMock(t, (&partsStore{readPart: func(part io.Reader) int64 {
		size, _ := io.Copy(io.Discard, part)
		if size >= partBytes {
			parts.Add(1)
			time.Sleep(stallLimit * 3 / 2)
		}
		return size
	}}).serve)
	if err := Save("s3://backups/file", zeros(partBytes*5/4, new(atomic.Int64))); err != nil || parts.Load() != 1 {
		t.Errorf("the part was sent %d times: %v", parts.Load(), err)
	}
}

// O1210.
func TestAStoreMayBeSlowToJoinTheParts(t *testing.T) {
	shortenStallLimit(t, time.Second)
	var joins atomic.Int64
	useMock(t, (&partsStore{join: func(w http.ResponseWriter) {
		joins.Add(1)
		time.Sleep(stallLimit * 3 / 2)
		_, _ = io.WriteString(w, joined)
	}}).serve)
	if err := Save("s3://backups/file", zeros(partBytes*5/4, new(atomic.Int64))); err != nil || joins.Load() != 1 {
		t.Errorf("the store was asked %d times: %v", joins.Load(), err)
	}
}

// O1210. A store answers so to the repeat of a request that has succeeded.
func TestAnUploadThatTheStoreHasForgottenIsSavedOnlyIfItsObjectIsThere(t *testing.T) {
	for _, isOurs := range []bool{true, false} {
		store := new(partsStore)
		store.join = func(w http.ResponseWriter) {
			if !isOurs {
				store.mark = "an earlier upload's"
			}
			http.Error(w, "<Error><Code>NoSuchUpload</Code></Error>", http.StatusNotFound)
		}
		useMock(t, store.serve)
		if err := Save("s3://backups/file", zeros(partBytes*5/4, new(atomic.Int64))); (err == nil) != isOurs {
			t.Errorf("if the object's being ours is %t, saving gives %v", isOurs, err)
		}
	}
}

func TestAWriterThatFailsDoesNotWaitForThePartOnItsWay(t *testing.T) {
	released := make(chan struct{})
	useMock(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			_, _ = io.Copy(io.Discard, r.Body)
			<-released
		}
		new(partsStore).serve(w, r)
	})
	defer close(released)
	if err := Save("s3://backups/file", writing(make([]byte, partBytes+1), io.ErrClosedPipe)); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("saving gave %v", err)
	}
}
