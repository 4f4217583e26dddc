package objects

import (
	"context"
	"net/http"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
)

// longestThrottle is how long a request is repeated while the store is too busy. S3 says so until it has scaled, and
// the library's ten tries last only seconds.
const longestThrottle = 5 * time.Minute

// persist makes a request until the store has time for it, and in the region where the store says that the bucket is.
func (b *bucket) persist(ctx context.Context, request func(*minio.Client) error) error {
	pauses := backoff.NewExponentialBackOff()
	pauses.MaxInterval = 10 * time.Second
	_, err := backoff.Retry(ctx, func() (none struct{}, _ error) {
		err := b.inItsRegion(request)
		if status := minio.ToErrorResponse(err).StatusCode; status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
			return none, err
		}
		return none, backoff.Permanent(err)
	}, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(longestThrottle))
	return err
}

// inItsRegion is needed since the library follows a bucket only if it was given no region, and some stores need one.
func (b *bucket) inItsRegion(request func(*minio.Client) error) error {
	at := b.client.Load()
	err := request(at.Client)
	region := minio.ToErrorResponse(err).Region
	if region == "" || region == at.region {
		return err
	}
	if err := b.moveTo(region); err != nil {
		return err
	}
	return request(b.client.Load().Client)
}

// regionalClient is a client, and the region that it signs for.
type regionalClient struct {
	*minio.Client
	region string
}

func (b *bucket) moveTo(region string) error {
	options := b.options
	options.Region = region
	client, err := minio.New(b.host, &options)
	if err == nil {
		b.client.Store(&regionalClient{client, region})
	}
	return err
}
