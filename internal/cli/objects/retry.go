package objects

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
)

// longestThrottle is how long a request is repeated while the store is too busy. S3 says so until it has scaled, and
// the library's ten tries last only seconds.
const longestThrottle = 5 * time.Minute

// persist makes a request until the store has time for it, with the newest credentials, and in the region where the store says that the bucket is.
func (b *bucket) persist(ctx context.Context, request func(*minio.Client) error) error {
	pauses := backoff.NewExponentialBackOff()
	pauses.MaxInterval = 10 * time.Second
	_, err := backoff.Retry(ctx, func() (none struct{}, _ error) {
		err := b.inItsRegion(request)
		if refusesCredentials(minio.ToErrorResponse(err)) && !b.unsigned && b.credentials.renew(ctx) {
			err = b.inItsRegion(request)
		}
		if throttles(minio.ToErrorResponse(err)) {
			return none, err
		}
		return none, backoff.Permanent(err)
	}, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(longestThrottle))
	return err
}

func refusesCredentials(r minio.ErrorResponse) bool {
	return r.StatusCode == http.StatusForbidden || r.StatusCode == http.StatusUnauthorized || strings.Contains(r.Code, "Token")
}

func throttles(r minio.ErrorResponse) bool {
	return r.StatusCode == http.StatusTooManyRequests || r.StatusCode == http.StatusServiceUnavailable ||
		strings.HasPrefix(r.Code, "SlowDown") || strings.Contains(r.Code, "Throttl") || r.Code == "RequestLimitExceeded"
}

// tryTenTimes is for the steps that the library tries only once.
func tryTenTimes[T any](ctx context.Context, try func() (_ T, again bool, _ error)) (T, error) {
	for tries := 1; ; tries++ {
		result, again, err := try()
		if !again || tries >= minio.MaxRetry {
			return result, err
		}
		select {
		case <-time.After(min(time.Duration(tries)*minio.DefaultRetryUnit, minio.DefaultRetryCap)):
		case <-ctx.Done():
			return result, err
		}
	}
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
