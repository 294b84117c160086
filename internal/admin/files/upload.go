package files

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	// partBytes is the size of every part but the last, since some stores want them equal.
	partBytes = 16 << 20
	// equalParts come to 140 GiB. A file may have only a thousand more, so those are larger, for the stores that allow it.
	equalParts = 9000
)

// uploadMark names the metadata by which an upload knows its own object.
const uploadMark = "holdfast-upload"

// upload sends a large file in parts. The store shows nothing of it until they are put together.
//
// It holds two parts at most, and the next fills only as fast as the last one leaves. So on a slow
// line the writer is slowed evenly, and whoever feeds it never sees it stand still for a whole part.
type upload struct {
	object
	ctx     context.Context
	id      *string
	mark    string
	parts   []types.CompletedPart // those that the store has confirmed
	begun   int                   // one more than those while a part is on its way
	filling []byte
	leaving *flight // the part that was begun last, if any
	failed  error
}

// flight is one part on its way to the store.
type flight struct {
	contents []byte
	sent     atomic.Int64
	moved    chan struct{} // is signalled when sent has changed
	landed   chan struct{} // is closed when the rest is set
	receipt  types.CompletedPart
	err      error
}

func saveObject(url string, write func(io.Writer) error) error {
	o, err := locate(url)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	u := &upload{object: o, ctx: ctx, mark: rand.Text()}
	err = write(u)
	if err = cmp.Or(u.failure("save", u.failed), err); err == nil {
		err = u.failure("save", u.finish())
	}
	if cancel(); err != nil && u.id != nil {
		u.awaitSent(math.MaxInt)
		// If this fails too, the parts are left to the bucket's rules.
		_, _ = o.AbortMultipartUpload(context.Background(), &s3.AbortMultipartUploadInput{Bucket: o.bucket, Key: o.key, UploadId: u.id})
	}
	return err
}

func (u *upload) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0 && u.failed == nil; {
		if u.room() == 0 {
			u.beginPart()
			continue
		}
		taken := min(len(rest), u.room())
		u.filling, rest = append(u.filling, rest[:taken]...), rest[taken:]
		u.awaitSent(len(u.filling))
	}
	if u.failed != nil {
		return 0, u.failure("save", u.failed)
	}
	return len(p), nil
}

// room is what the part that is being filled still lacks.
func (u *upload) room() int {
	if u.begun >= equalParts {
		return 16*partBytes - len(u.filling)
	}
	return partBytes - len(u.filling)
}

// awaitSent waits until so many bytes of the part on its way have left, or the store has answered.
func (u *upload) awaitSent(bytes int) {
	for f := u.leaving; u.failed == nil && len(u.parts) < u.begun && f.sent.Load() < int64(bytes); {
		select {
		case <-f.moved:
		case <-f.landed:
			u.parts, u.failed = append(u.parts, f.receipt), f.err
		}
	}
}

// beginPart sends what has been filled, once the part before it is stored.
func (u *upload) beginPart() {
	if u.id == nil {
		made, err := u.CreateMultipartUpload(u.ctx, &s3.CreateMultipartUploadInput{Bucket: u.bucket, Key: u.key, Metadata: map[string]string{uploadMark: u.mark}})
		if u.failed = err; err != nil {
			return
		}
		u.id, u.leaving = made.UploadId, &flight{contents: make([]byte, partBytes)} // which lends the second buffer
	}
	if u.awaitSent(math.MaxInt); u.failed != nil {
		return
	}
	f := &flight{contents: u.filling, moved: make(chan struct{}, 1), landed: make(chan struct{})}
	u.filling, u.leaving, u.begun = u.leaving.contents[:0], f, u.begun+1
	f.receipt.PartNumber = new(int32(u.begun))
	go u.send(f)
}

func (u *upload) send(f *flight) {
	defer close(f.landed)
	part := &s3.UploadPartInput{
		Bucket: u.bucket, Key: u.key, UploadId: u.id, PartNumber: f.receipt.PartNumber, Body: bytes.NewReader(f.contents), ContentMD5: sumOf(f.contents),
	}
	stored, err := u.UploadPart(u.ctx, part, waiting(stallLimit, func(bytes int) {
		f.sent.Store(int64(bytes))
		select {
		case f.moved <- struct{}{}:
		default:
		}
	}))
	if f.err = err; err == nil {
		f.receipt.ETag = stored.ETag
	}
}

func (u *upload) finish() error {
	if u.id == nil {
		return u.put(u.filling, nil)
	}
	u.beginPart()
	if u.awaitSent(math.MaxInt); u.failed != nil {
		return u.failed
	}
	// Some stores copy the parts together, and are silent meanwhile.
	_, err := u.CompleteMultipartUpload(u.ctx, &s3.CompleteMultipartUploadInput{
		Bucket: u.bucket, Key: u.key, UploadId: u.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts},
	}, waiting(2*time.Minute+time.Duration(len(u.parts))*time.Second, nil))
	if err != nil { // a try whose answer was lost may have succeeded, and the store then no longer knows the upload
		if about, unseen := u.HeadObject(u.ctx, &s3.HeadObjectInput{Bucket: u.bucket, Key: u.key}); unseen == nil && about.Metadata[uploadMark] == u.mark {
			return nil
		}
	}
	return err
}

// waiting gives one request a limit and an observer of its own. See impatient.
func waiting(limit time.Duration, onSent func(bytes int)) func(*s3.Options) {
	return func(o *s3.Options) { o.HTTPClient = impatient{o.HTTPClient.(impatient).HTTPClient, limit, onSent} }
}
