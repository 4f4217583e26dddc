package objects

import (
	"context"
	"fmt"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// awsCredentials gives the bucket's library what AWS's own finds. The former's search knows fewer sources, drops their
// errors, and then sends requests unsigned.
type awsCredentials struct{ aws.CredentialsProvider }

// IsExpired leaves that to AWS's library, which has a cache.
func (awsCredentials) IsExpired() bool { return true }

func (c awsCredentials) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(new(credentials.CredContext))
}

func (c awsCredentials) RetrieveWithCredContext(request *credentials.CredContext) (credentials.Value, error) {
	ctx := request.Context
	if ctx == nil {
		ctx = context.Background()
	}
	found, err := c.CredentialsProvider.Retrieve(ctx)
	if err != nil {
		return credentials.Value{}, fmt.Errorf("found no credentials (for a bucket that needs none, add ?unsigned=true): %w", err)
	}
	return credentials.Value{
		AccessKeyID: found.AccessKeyID, SecretAccessKey: found.SecretAccessKey, SessionToken: found.SessionToken,
		SignerType: credentials.SignatureV4,
	}, nil
}
