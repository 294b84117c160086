package files

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
)

const (
	// maxTries is how often one request is made. The pauses between grow to a second.
	maxTries = 8
	// maxIdleConnections covers the files that a command reads or writes at once.
	maxIdleConnections = 64
)

// connected is dropped when a request fails, since the credentials or the settings may have been renewed since they were read.
var connected atomic.Pointer[s3.Client]

var connecting sync.Mutex

// connect finds the endpoint and the credentials as AWS's own tools do, and only once a URL has been given.
func connect() (client *s3.Client, err error) {
	connecting.Lock()
	defer connecting.Unlock()
	if client = connected.Load(); client == nil {
		client, err = newClient()
		connected.Store(client)
	}
	return client, err
}

func newClient() (*s3.Client, error) {
	// The timeout is for the services that give credentials.
	web := awshttp.NewBuildableClient().WithTimeout(stallLimit).WithTransportOptions(func(t *http.Transport) {
		t.MaxIdleConnsPerHost, t.IdleConnTimeout, t.DisableCompression = maxIdleConnections, stallLimit, true
		t.HTTP2 = &http.HTTP2Config{SendPingTimeout: stallLimit} // a dead connection would otherwise get every try
	})
	settings, err := config.LoadDefaultConfig(context.Background(), config.WithHTTPClient(web), config.WithLogger(logging.Nop{}))
	if err != nil {
		return nil, err
	}
	return s3.NewFromConfig(settings, func(o *s3.Options) {
		o.Region, o.UsePathStyle = cmp.Or(o.Region, "us-east-1"), o.BaseEndpoint != nil
		o.HTTPClient = impatient{HTTPClient: settings.HTTPClient.(*awshttp.BuildableClient).WithTimeout(0), limit: stallLimit}
		// Every server checks an MD5, and not all know the newer checksums.
		o.RequestChecksumCalculation, o.ResponseChecksumValidation = aws.RequestChecksumCalculationWhenRequired, aws.ResponseChecksumValidationWhenRequired
		o.Retryer = retry.NewStandard(func(r *retry.StandardOptions) {
			r.MaxAttempts, r.MaxBackoff, r.RateLimiter = maxTries, time.Second, ratelimit.None
			r.Retryables = append(r.Retryables, retry.IsErrorRetryableFunc(isCutShort))
		})
	}), nil
}

// isCutShort finds a reply that broke off, which the library would not ask for again.
func isCutShort(err error) aws.Ternary {
	_, unparsed := errors.AsType[*xml.SyntaxError](err)
	if _, unread := errors.AsType[*smithy.DeserializationError](err); unread || unparsed || errors.Is(err, io.ErrUnexpectedEOF) {
		return aws.TrueTernary
	}
	return aws.UnknownTernary
}

// object is the place that a URL names.
type object struct {
	*s3.Client
	url         string
	bucket, key *string
}

func locate(url string) (object, error) {
	if err := CheckURL(url); err != nil {
		return object{}, err
	}
	bucket, key, _ := strings.Cut(strings.TrimPrefix(Join(url), scheme), "/")
	client, err := connect()
	return object{client, url, &bucket, &key}, err
}

// failure gives an error the form that a local file's would have.
func (o object) failure(action string, err error) error {
	if err == nil {
		return nil
	}
	if _, missing := errors.AsType[*types.NoSuchKey](err); missing {
		err = fs.ErrNotExist
	} else if answer, is := errors.AsType[*awshttp.ResponseError](err); is && action == "create" && answer.HTTPStatusCode() == http.StatusPreconditionFailed {
		err = fs.ErrExist
	} else {
		connected.CompareAndSwap(o.Client, nil)
	}
	return &fs.PathError{Op: action, Path: o.url, Err: err}
}

// download goes on from where a connection broke, provided that the object is still the same.
type download struct {
	object
	body    io.ReadCloser
	version *string
	offset  int64
	size    int64 // zero if the store does not say
}

func openObject(url string) (io.ReadCloser, error) {
	o, err := locate(url)
	if err != nil {
		return nil, err
	}
	got, err := o.GetObject(context.Background(), &s3.GetObjectInput{Bucket: o.bucket, Key: o.key})
	if err != nil {
		return nil, o.failure("open", err)
	}
	if got.ContentLength == nil { // some such replies end only with their connection, whole or not
		about, err := o.HeadObject(context.Background(), &s3.HeadObjectInput{Bucket: o.bucket, Key: o.key, IfMatch: got.ETag})
		if err != nil {
			return nil, errors.Join(o.failure("open", err), got.Body.Close())
		}
		got.ContentLength = about.ContentLength
	}
	return &download{object: o, body: got.Body, version: got.ETag, size: aws.ToInt64(got.ContentLength)}, nil
}

func (d *download) Read(p []byte) (int, error) {
	for try := 1; ; try++ {
		n, err := d.body.Read(p)
		switch d.offset += int64(n); {
		case n > 0 || err == nil:
			return n, nil // an error comes again
		case d.offset >= d.size && (d.size > 0 || err == io.EOF):
			return 0, io.EOF
		case try == maxTries:
			return 0, d.failure("read", err)
		}
		d.body.Close()
		rest, err := d.GetObject(context.Background(), &s3.GetObjectInput{Bucket: d.bucket, Key: d.key, IfMatch: d.version, Range: new(fmt.Sprintf("bytes=%d-", d.offset))})
		if err != nil {
			return 0, d.failure("read", err)
		}
		d.body = rest.Body
	}
}

func (d *download) Close() error { return d.body.Close() }

func listObjects(url string) (names []string, _ error) {
	o, err := locate(url)
	if err != nil {
		return nil, err
	}
	prefix := strings.TrimPrefix(*o.key+"/", "/")
	for pages := s3.NewListObjectsV2Paginator(o, &s3.ListObjectsV2Input{Bucket: o.bucket, Prefix: &prefix, Delimiter: new("/")}); pages.HasMorePages(); {
		page, err := pages.NextPage(context.Background())
		if err == nil && page.IsTruncated == nil { // the library takes a reply that lost its whole body for an empty listing
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, o.failure("list", err)
		}
		for _, file := range page.Contents {
			names = append(names, strings.TrimPrefix(aws.ToString(file.Key), prefix))
		}
		for _, dir := range page.CommonPrefixes {
			names = append(names, strings.TrimSuffix(strings.TrimPrefix(aws.ToString(dir.Prefix), prefix), "/"))
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return name == "" }), nil // consoles mark a folder so
}

func removeObject(url string) error {
	o, err := locate(url)
	if err == nil {
		_, err = o.DeleteObject(context.Background(), &s3.DeleteObjectInput{Bucket: o.bucket, Key: o.key})
		err = o.failure("remove", err)
	}
	return err
}

func createObject(url string, contents []byte) error {
	o, err := locate(url)
	if err != nil {
		return err
	}
	return o.failure("create", o.put(contents, new("*")))
}

func (o object) put(contents []byte, unless *string) error {
	_, err := o.PutObject(context.Background(), &s3.PutObjectInput{Bucket: o.bucket, Key: o.key, Body: bytes.NewReader(contents), ContentMD5: sumOf(contents), IfNoneMatch: unless})
	return err
}

func sumOf(contents []byte) *string {
	sum := md5.Sum(contents)
	return new(base64.StdEncoding.EncodeToString(sum[:]))
}
