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
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/encrypt"
)

// bucket is a Store under a prefix of an S3 bucket. The library tries each request ten times, at most a second apart,
// until its reply begins. It sends an object of over 16 MiB in parts, which it sizes to stay within S3's 10,000.
type bucket struct {
	client       *minio.Client
	name, prefix string
	encryption   encrypt.ServerSide // nil for the bucket's default
}

var errURL = errors.New("give a folder, or a bucket as s3://BUCKET/PATH, which may end with ?sse=s3 or ?kms-key=ID")

// openBucket takes the endpoint, the region and the credentials from where AWS's own tools do.
func openBucket(dest string, stall time.Duration) (Store, error) {
	u, err := url.Parse(dest)
	if err != nil || u.Scheme != "s3" || u.Host == "" || u.User != nil || u.Fragment != "" {
		return nil, errURL
	}
	b := &bucket{name: u.Host, prefix: strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")}
	switch query := u.Query(); {
	case u.RawQuery == "":
	case u.RawQuery == "sse=s3":
		b.encryption = encrypt.NewSSE()
	case len(query) == 1 && query.Get("kms-key") != "":
		b.encryption, err = encrypt.NewSSEKMS(query.Get("kms-key"), nil)
	default:
		err = errURL
	}
	if err != nil {
		return nil, err
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || len(endpoint.Path) > 1 {
		return nil, errors.New("AWS_ENDPOINT_URL must be https://HOST[:PORT], or the same with http")
	}
	sources := []credentials.Provider{new(credentials.EnvAWS), new(credentials.FileAWSCredentials)}
	if !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true") {
		sources = append(sources, new(credentials.IAM))
	}
	transport, err := newTransport(endpoint.Scheme == "https", stall)
	if err != nil {
		return nil, err
	}
	b.client, err = minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewChainCredentials(sources), Secure: endpoint.Scheme == "https", Transport: wholeReplies{transport},
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	return b, err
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
	if err == nil {
		_, err = b.client.PutObject(ctx, b.name, b.prefix+name, io.NewSectionReader(file, 0, size), size,
			minio.PutObjectOptions{ServerSideEncryption: b.encryption, SendContentMd5: true})
	}
	return b.explain(name, err)
}

func (b *bucket) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		const firstPage = 4 // most callers want only the first name, and a whole page has a thousand
		options := minio.ListObjectsOptions{Prefix: b.prefix + folder, Recursive: true, MaxKeys: firstPage}
		if after != "" {
			options.StartAfter = b.prefix + after
		}
		for more, seen := true, 0; more; options.MaxKeys = 0 {
			more = false
			for o := range b.client.ListObjectsIter(ctx, b.name, options) {
				if !yield(strings.TrimPrefix(o.Key, b.prefix), b.explain(folder, o.Err)) {
					return
				}
				if seen++; seen == firstPage {
					options.StartAfter, more = o.Key, true
					break
				}
			}
		}
		if ctx.Err() != nil { // the library then ends as if it had listed all
			yield("", ctx.Err())
		}
	}
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.explain(name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
