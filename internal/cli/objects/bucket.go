package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/encrypt"
)

// bucket is a Store under a prefix of an S3 bucket. The library tries each request ten times, at most a second apart,
// until its reply begins. It sends an object of over 16 MiB in parts, which it sizes to stay within S3's 10,000.
type bucket struct {
	host         string
	options      minio.Options
	client       atomic.Pointer[regionalClient]
	name, prefix string
	encryption   encrypt.ServerSide // nil for the bucket's default
	unsigned     bool
	credentials  awsCredentials
}

var errURL = errors.New("give a folder, or a bucket as s3://BUCKET/PATH, which may end with ?sse=s3, ?kms-key=ID or ?unsigned=true")

// openBucket takes the endpoint, the region and the credentials from where AWS's own tools do.
func openBucket(dest string, stall time.Duration) (Store, error) {
	b, err := parseBucket(dest)
	if err != nil {
		return nil, err
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || len(endpoint.Path) > 1 {
		return nil, errors.New("AWS_ENDPOINT_URL must be https://HOST[:PORT], or the same with http")
	}
	settings, err := readSettings(context.Background())
	if err != nil {
		return nil, err
	}
	transport, err := newTransport(endpoint.Scheme == "https", stall)
	if err != nil {
		return nil, err
	}
	b.host, b.options = endpoint.Host, minio.Options{Secure: endpoint.Scheme == "https", Transport: wholeReplies{transport}}
	b.credentials.settings.Store(settings)
	b.options.Creds = credentials.New(&b.credentials)
	if b.unsigned {
		b.options.Creds = credentials.NewStatic("", "", "", credentials.SignatureAnonymous)
	}
	return b, b.moveTo(settings.Region)
}

func parseBucket(dest string) (*bucket, error) {
	u, err := url.Parse(dest)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.User != nil || u.Fragment != "" {
		return nil, errURL
	}
	query, err := url.ParseQuery(u.RawQuery)
	if err != nil {
		return nil, errURL
	}
	b := &bucket{name: u.Host, prefix: strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")}
	for name, values := range query {
		switch value := values[0]; {
		case len(values) > 1:
			err = errURL
		case name == "unsigned" && value == "true":
			b.unsigned = true
		case name == "sse" && value == "s3" && b.encryption == nil:
			b.encryption = encrypt.NewSSE()
		case name == "kms-key" && value != "" && b.encryption == nil:
			b.encryption, err = encrypt.NewSSEKMS(value, nil)
		default:
			err = errURL
		}
		if err != nil {
			return nil, err
		}
	}
	return b, nil
}

func (b *bucket) Path(name string) string { return "s3://" + b.name + "/" + b.prefix + name }

func (b *bucket) explain(name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s: %w", b.Path(name), err)
}

// Put goes through a file, since the library can repeat a request only if it can read its body again.
func (b *bucket) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	file, err := os.CreateTemp("", "baton-upload-")
	if err != nil {
		return err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return err
	}
	if err := write(file); err != nil {
		return err
	}
	size, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	for range minio.MaxRetry {
		err = b.persist(ctx, func(c *minio.Client) error {
			_, err := c.PutObject(ctx, b.name, b.prefix+name, io.NewSectionReader(file, 0, size), size,
				minio.PutObjectOptions{ServerSideEncryption: b.encryption, SendContentMd5: true})
			return err
		})
		// A store may say this of an upload that it has completed, if that was asked for again since the reply broke off.
		if minio.ToErrorResponse(err).Code != minio.NoSuchUpload {
			break
		}
	}
	return b.explain(name, err)
}

func (b *bucket) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		last := after
		for size := 4; ; size = 1000 { // most callers want only the first name
			page, err := b.listPage(ctx, folder, last, size)
			if err != nil {
				yield("", b.explain(folder, err))
				return
			}
			for _, last = range page {
				if !yield(last, nil) {
					return
				}
			}
			if len(page) < size {
				return
			}
		}
	}
}

// listPage returns fewer names than that only at the folder's end.
func (b *bucket) listPage(ctx context.Context, folder, after string, size int) (page []string, _ error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + folder, Recursive: true, MaxKeys: size}
	if after != "" {
		options.StartAfter = b.prefix + after
	}
	err := b.persist(ctx, func(c *minio.Client) error {
		page = nil
		for o := range c.ListObjectsIter(ctx, b.name, options) {
			if o.Err != nil {
				return o.Err
			}
			if page = append(page, strings.TrimPrefix(o.Key, b.prefix)); len(page) == size {
				break
			}
		}
		return ctx.Err() // the library then ends as if it had listed all
	})
	return page, err
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	err := b.explain(name, b.persist(ctx, func(c *minio.Client) error {
		return c.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
	}))
	if errors.Is(err, fs.ErrNotExist) { // Google's store says so, where S3 succeeds
		return nil
	}
	return err
}
