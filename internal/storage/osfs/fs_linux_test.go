package osfs

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func writeTable(t testing.TB, size int) (name string, content []byte) {
	name, content = filepath.Join(t.TempDir(), "1.sst"), make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(content)
	if err := os.WriteFile(name, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return name, content
}

func open(t testing.TB, fs vfs.FS, name string) vfs.File {
	file, err := fs.Open(name, vfs.RandomReadsOption)
	if err == nil {
		t.Cleanup(func() { file.Close() })
		err = file.Sync() // or its pages could not be evicted
	}
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func evict(file vfs.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

func TestReadsAreRightHoweverMuchIsCached(t *testing.T) {
	name, content := writeTable(t, 1<<20+5)
	file := open(t, FS, name)
	var readers sync.WaitGroup
	for seed := range uint64(16) {
		readers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for i := range 100 {
				if i%20 == 0 {
					evict(file)
					runtime.GC()
				}
				offset, size := random.Int64N(int64(len(content))+20_000), random.IntN(40_000)
				got, want := make([]byte, size), make([]byte, size)
				read, err := file.ReadAt(got, offset)
				if wantRead, wantErr := bytes.NewReader(content).ReadAt(want, offset); read != wantRead || err != wantErr || !bytes.Equal(got, want) {
					t.Errorf("a read of %d bytes at %d gave %d and %v; want %d and %v, and the same bytes", size, offset, read, err, wantRead, wantErr)
				}
			}
		})
	}
	readers.Wait()
}

func TestAFailedReadGivesTheSystemsError(t *testing.T) {
	name := filepath.Join(t.TempDir(), "1.sst")
	if err := os.Mkdir(name, 0o700); err != nil {
		t.Fatal(err)
	}
	if read, err := open(t, FS, name).ReadAt(make([]byte, 10), 0); read != 0 || !errors.Is(err, unix.EISDIR) {
		t.Errorf("the read gave %d and %v", read, err)
	}
}

// With one processor, a second goroutine can run during a wait only if the first has given that up. A busy machine
// may not run the other thread in time, so there are many tries.
func TestAWaitGivesUpItsProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for inARow, deadline := 0, time.Now().Add(time.Minute); inARow < 10; {
		if time.Now().After(deadline) {
			t.Fatal("other goroutines seldom ran during a wait")
		}
		for began := time.Now(); time.Since(began) < 30*time.Millisecond; { // so that Go's monitor slows down
			runtime.Gosched()
		}
		var ran atomic.Bool
		go ran.Store(true)
		if Wait(5 * time.Millisecond); ran.Load() {
			inARow++
		} else {
			inARow = 0
		}
	}
}

// Run it with -benchtime 50000x, and with TMPDIR on the disk in question.
func BenchmarkRandomReads(b *testing.B) {
	const page, pages = 4 << 10, 64 << 10
	name, _ := writeTable(b, page*pages)
	order := rand.Perm(pages)
	for _, state := range []string{"cached", "cold"} {
		for kind, fs := range map[string]vfs.FS{"ordinary": vfs.Default, "osfs": FS} {
			b.Run(state+"/"+kind, func(b *testing.B) {
				file, next := open(b, fs, name), new(atomic.Int64)
				if state == "cold" {
					evict(file)
				}
				b.SetParallelism(32)
				b.ResetTimer()
				b.RunParallel(func(pb *testing.PB) {
					for data := make([]byte, page); pb.Next(); {
						if _, err := file.ReadAt(data, int64(order[next.Add(1)%pages])*page); err != nil {
							b.Error(err)
						}
					}
				})
			})
		}
	}
}
