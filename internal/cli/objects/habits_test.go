package objects

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"example.com/baton/internal/cli/objects/buckettest"
)

// useEveryRequest stores, lists, reads and deletes an object.
func useEveryRequest(t *testing.T, dest string) error {
	store, err := Open(dest)
	if err != nil {
		return err
	}
	if err := Write(t.Context(), store, "a", []byte("kept")); err != nil {
		return err
	}
	names, listErr := listAll(t, store)
	content, readErr := Read(t.Context(), store, "a")
	err = errors.Join(listErr, readErr, store.Delete(t.Context(), "a"))
	if err == nil && (!slices.Equal(names, []string{"a"}) || string(content) != "kept") {
		t.Errorf("it listed %q and read %q", names, content)
	}
	return err
}

func TestARequestOutlastsThrottling(t *testing.T) {
	unit := minio.DefaultRetryUnit
	t.Cleanup(func() { minio.DefaultRetryUnit = unit })
	minio.DefaultRetryUnit = time.Microsecond
	var requests atomic.Int64
	buckettest.Start(t).Handle(func(r *buckettest.Request) {
		if requests.Add(1)%int64(minio.MaxRetry+5) == 0 {
			r.Serve()
		} else {
			r.Answer(buckettest.Refusal(http.StatusServiceUnavailable, "SlowDown"))
		}
	})
	if err := useEveryRequest(t, "s3://backups/shop"); err != nil {
		t.Error(err)
	}
}

func TestDeletingAMissingObjectSucceedsWhereTheStoreSaysThatItIsMissing(t *testing.T) {
	b, store, _, _ := filledBucket(t)
	for code, succeeds := range map[string]bool{"NoSuchKey": true, "NoSuchBucket": false} {
		b.Handle(func(r *buckettest.Request) { r.Answer(buckettest.Refusal(http.StatusNotFound, code)) })
		if err := store.Delete(t.Context(), "absent"); (err == nil) != succeeds {
			t.Errorf("%s gives %v", code, err)
		}
	}
}

func TestABucketIsFollowedToItsRegion(t *testing.T) {
	var astray atomic.Int64
	buckettest.Start(t).Handle(func(r *buckettest.Request) {
		if strings.Contains(r.Header.Get("Authorization"), "/eu-west-1/") {
			r.Serve()
			return
		}
		astray.Add(1)
		r.Answer(buckettest.Reply{
			Status: http.StatusBadRequest,
			Body:   []byte("<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-1</Region></Error>"),
		})
	})
	if err := useEveryRequest(t, "s3://backups/shop"); err != nil || astray.Load() != 1 {
		t.Errorf("%d requests went astray: %v", astray.Load(), err)
	}
}

func TestRequestsAreUnsignedOnlyIfThatIsAskedFor(t *testing.T) {
	dir := t.TempDir()
	vault := filepath.Join(dir, "vault")
	err := errors.Join(
		os.WriteFile(vault, []byte("#!/bin/sh\necho '{\"Version\":1,\"AccessKeyId\":\"fromvault\",\"SecretAccessKey\":\"s\"}'\n"), 0o700),
		os.WriteFile(filepath.Join(dir, "config"), []byte("[profile vault]\ncredential_process = "+vault+"\n"), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ profile, query, signer, complaint string }{
		{profile: "vault", signer: "fromvault"},
		{profile: "valut", complaint: "valut"},
		{complaint: "found no credentials"},
		{query: "?unsigned=true", signer: "nobody"},
	} {
		var signers sync.Map
		buckettest.Start(t).Handle(func(r *buckettest.Request) {
			_, credential, _ := strings.Cut(r.Header.Get("Authorization")+" Credential=nobody/", "Credential=")
			signer, _, _ := strings.Cut(credential, "/")
			signers.Store(signer, true)
			r.Serve()
		})
		t.Setenv("AWS_ACCESS_KEY_ID", "")
		t.Setenv("AWS_CONFIG_FILE", filepath.Join(dir, "config"))
		t.Setenv("AWS_PROFILE", c.profile)
		err := useEveryRequest(t, "s3://backups/shop"+c.query)
		if (err == nil) != (c.complaint == "") || err != nil && !strings.Contains(err.Error(), c.complaint) {
			t.Errorf("%+v gives %v", c, err)
		}
		for signer := range signers.Range {
			if signer != c.signer {
				t.Errorf("%+v is signed by %s", c, signer)
			}
		}
	}
}
