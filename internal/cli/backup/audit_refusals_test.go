package backup

import (
	"crypto/sha256"
	"net/http"
	"strings"
	"testing"

	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/cli/objects/buckettest"
	"example.com/baton/internal/format"
)

func TestAnAuditTellsARefusedObjectFromARefusingBucket(t *testing.T) {
	const snapshots = "snapshots/manifest"
	for _, c := range []struct {
		name    string
		refusal buckettest.Reply
		spreads bool // to every object, from the first refusal on
		lost    bool
	}{
		{"cold", buckettest.Refusal(http.StatusForbidden, "InvalidObjectState"), false, true},
		{"key disabled", buckettest.Refusal(http.StatusBadRequest, "KMS.DisabledException"), false, true},
		{"credentials withdrawn", buckettest.Refusal(http.StatusForbidden, "AccessDenied"), true, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			bucket := buckettest.Start(t)
			store, err := objects.Open("s3://backups/a")
			if err != nil {
				t.Fatal(err)
			}
			last := link{Name: markName{1, 0, 0, 1, false}, From: 1, Snapshots: snapshots, Cluster: Manifest{Level: format.Latest}}
			if err := last.write(t.Context(), store); err != nil {
				t.Fatal(err)
			}
			if err := witness(t.Context(), store, last.Name, markName{}); err != nil {
				t.Fatal(err)
			}
			refuseAll := func(r *buckettest.Request) { r.Answer(c.refusal) }
			bucket.Handle(func(r *buckettest.Request) {
				if !strings.Contains(r.Name, snapshots) {
					r.Serve()
					return
				}
				if c.spreads {
					bucket.Handle(refuseAll)
				}
				r.Answer(c.refusal)
			})
			u := &audit{store: store}
			if err := u.checkNewest(t.Context()); (u.loss.Load() != nil) != c.lost || (err == nil) != c.lost {
				t.Errorf("the loss is %v, and the error %v", u.loss.Load(), err)
			}
		})
	}
}

func TestAnAuditDoesNotPassOverAnObjectThatItCouldNotRead(t *testing.T) {
	folder := objects.Folder(t.TempDir())
	if err := objects.Write(t.Context(), folder, "warm", nil); err != nil {
		t.Fatal(err)
	}
	all := []bundle{{"cold", auditBytes, sha256.Sum256(nil)}, {"warm", auditBytes, sha256.Sum256(nil)}}
	u := &audit{store: badSectors{folder, "cold"}}
	for try := range 2 {
		if u.checkSomeDigests(t.Context(), all) == nil {
			t.Errorf("try %d passed", try)
		}
	}
}
