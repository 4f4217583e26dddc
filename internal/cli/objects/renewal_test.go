package objects

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"example.com/baton/internal/cli/objects/buckettest"
)

func retryAtOnce(t *testing.T) {
	unit := minio.DefaultRetryUnit
	t.Cleanup(func() { minio.DefaultRetryUnit = unit })
	minio.DefaultRetryUnit = time.Microsecond
}

func writeFile(t *testing.T, path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestCredentialsThatAreRefusedAreLookedUpAgain(t *testing.T) {
	retryAtOnce(t)
	dir := t.TempDir()
	file, token := filepath.Join(dir, "credentials"), filepath.Join(dir, "token")
	for name, c := range map[string]struct {
		give    func(key string)
		refusal buckettest.Reply
	}{
		"a file's keys": {func(key string) {
			writeFile(t, file, "[default]\naws_secret_access_key = s\naws_access_key_id = "+key)
		}, buckettest.Refusal(http.StatusForbidden, "InvalidAccessKeyId")},
		"a token that is good by this clock": {func(key string) {
			writeFile(t, file, "[default]\ncredential_process = cat "+token)
			writeFile(t, token, fmt.Sprintf(`{"Version":1,"AccessKeyId":%q,"SecretAccessKey":"s","Expiration":"3000-01-01T00:00:00Z"}`, key))
		}, buckettest.Refusal(http.StatusBadRequest, "ExpiredToken")},
	} {
		b := buckettest.Start(t)
		t.Setenv("AWS_ACCESS_KEY_ID", "")
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
		c.give("first")
		store, err := Open("s3://backups/shop")
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct{ given, taken string }{{"first", "first"}, {"second", "second"}, {"second", "third"}, {"third", "third"}} {
			c.give(step.given)
			b.Handle(func(r *buckettest.Request) {
				if strings.Contains(r.Header.Get("Authorization"), "="+step.taken+"/") {
					r.Serve()
				} else {
					r.Answer(c.refusal)
				}
			})
			if err := Write(t.Context(), store, "a", nil); (err == nil) != (step.given == step.taken) {
				t.Errorf("%s, at %+v: %v", name, step, err)
			}
		}
	}
}

func TestEveryReplyOfAnUploadInPartsMayBreakOffOnce(t *testing.T) {
	retryAtOnce(t)
	var broken sync.Map
	var uploads, completed atomic.Int64
	b := buckettest.Start(t)
	t.Setenv("AWS_REGION", "")
	t.Setenv("AWS_DEFAULT_REGION", "")
	b.Handle(func(r *buckettest.Request) {
		query, step, reply := r.URL.Query(), "", buckettest.Reply{Status: http.StatusOK}
		switch {
		case query.Has("location"):
			step, reply.Body = "location", []byte("<LocationConstraint></LocationConstraint>")
		case query.Has("uploads"):
			step, reply.Body = "start", fmt.Appendf(nil, "<InitiateMultipartUploadResult><UploadId>%d</UploadId></InitiateMultipartUploadResult>", uploads.Add(1))
		case r.Method != http.MethodPost:
		case completed.Swap(uploads.Load()) == uploads.Load():
			reply = buckettest.Refusal(http.StatusNotFound, "NoSuchUpload")
		default:
			step, reply.Body = "end", []byte("<CompleteMultipartUploadResult><Bucket>backups</Bucket></CompleteMultipartUploadResult>")
		}
		if _, before := broken.LoadOrStore(step, true); step == "" || before {
			r.Answer(reply)
		} else {
			r.Begin(reply, 5)
		}
	})
	store, err := Open("s3://backups/shop")
	if err == nil {
		err = Write(t.Context(), store, "a", bytes.Repeat([]byte("x"), 17<<20))
	}
	if _, ended := broken.Load("end"); err != nil || !ended {
		t.Errorf("it was completed: %v, with %v", ended, err)
	}
}
