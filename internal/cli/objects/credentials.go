package objects

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/smithy-go/logging"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// awsCredentials gives the bucket's library what AWS's own finds. The former's search knows fewer sources, drops their
// errors, and then sends requests unsigned.
type awsCredentials struct {
	settings atomic.Pointer[aws.Config]
	worked   atomic.Bool // so a failure to find any is no mistake in the settings, and may pass
}

func readSettings(ctx context.Context) (*aws.Config, error) {
	settings, err := config.LoadDefaultConfig(ctx, config.WithLogger(logging.Nop{}))
	if err != nil {
		return nil, fmt.Errorf("read the AWS settings: %w", err)
	}
	return &settings, nil
}

// renew searches anew, and reports whether it has found any. AWS's library keeps a file's keys for good, and a token until
// it expires by this machine's clock.
func (c *awsCredentials) renew(ctx context.Context) bool {
	settings, err := readSettings(ctx)
	if err == nil {
		_, err = settings.Credentials.Retrieve(ctx)
	}
	if err == nil {
		c.settings.Store(settings)
	}
	return err == nil
}

// IsExpired leaves that to AWS's library, which has a cache.
func (*awsCredentials) IsExpired() bool { return true }

func (c *awsCredentials) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(new(credentials.CredContext))
}

func (c *awsCredentials) RetrieveWithCredContext(request *credentials.CredContext) (credentials.Value, error) {
	ctx := request.Context
	if ctx == nil {
		ctx = context.Background()
	}
	found, err := tryTenTimes(ctx, func() (found aws.Credentials, again bool, err error) {
		found, err = c.settings.Load().Credentials.Retrieve(ctx)
		return found, err != nil && c.worked.Load(), err
	})
	if err != nil {
		return credentials.Value{}, fmt.Errorf("found no credentials (for a bucket that needs none, add ?unsigned=true): %w", err)
	}
	c.worked.Store(true)
	return credentials.Value{
		AccessKeyID: found.AccessKeyID, SecretAccessKey: found.SecretAccessKey, SessionToken: found.SessionToken,
		SignerType: credentials.SignatureV4,
	}, nil
}
