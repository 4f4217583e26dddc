package objects

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/cli/objects/buckettest"
)

// filledBucket has a dozen objects with one content.
func filledBucket(t *testing.T) (b *buckettest.Bucket, store Store, names []string, content []byte) {
	b, content = buckettest.Start(t), make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	store, err := openBucket("s3://backups/shop", 500*time.Millisecond)
	for i := 0; i < 12 && err == nil; i++ {
		names = append(names, fmt.Sprintf("%02d", i))
		err = Write(t.Context(), store, names[i], content)
	}
	if err != nil {
		t.Fatal(err)
	}
	return b, store, names, content
}

func listAll(t *testing.T, store Store) (names []string, _ error) {
	for name, err := range store.List(t.Context(), "", "") {
		if err != nil {
			return names, err
		}
		names = append(names, name)
	}
	return names, nil
}

func TestAReplyThatIsCutOrStallsIsAskedForAgain(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		b, store, names, content := filledBucket(t)
		var requests atomic.Int64
		b.Handle(func(r *buckettest.Request) {
			reply := r.Apply()
			if requests.Add(1)%2 == 0 {
				r.Answer(reply)
			} else if r.Begin(reply, len(reply.Body)/2); stalls {
				select {
				case <-r.Context().Done():
				case <-time.After(20 * time.Second):
					t.Error("a stalled reply is still waited for")
				}
			}
		})
		if got, err := Read(t.Context(), store, names[0]); err != nil || !bytes.Equal(got, content) {
			t.Errorf("a download gave %d bytes that differ from the %d stored: %v", len(got), len(content), err)
		}
		if got, err := listAll(t, store); err != nil || !slices.Equal(got, names) {
			t.Errorf("a listing gave %v: %v", got, err)
		}
	}
}

func TestADownloadThatAlwaysBreaksIsNoShortObject(t *testing.T) {
	b, store, names, _ := filledBucket(t)
	b.Handle(func(r *buckettest.Request) { r.Begin(r.Apply(), 0) })
	if _, err := Read(t.Context(), store, names[0]); err == nil || errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAPageThatIsNoListingIsNoEmptyOne(t *testing.T) {
	b, store, _, _ := filledBucket(t)
	b.Handle(func(r *buckettest.Request) {
		r.Answer(buckettest.Reply{Status: http.StatusOK, Body: []byte("<html><body>Back soon</body></html>")})
	})
	if got, err := listAll(t, store); err == nil {
		t.Errorf("the listing gave %v", got)
	}
}

func TestARefusalThatIsCutIsAskedForAgain(t *testing.T) {
	var cut atomic.Bool
	buckettest.Start(t).Handle(func(r *buckettest.Request) {
		if cut.Swap(true) {
			r.Serve()
		} else {
			r.Begin(r.Apply(), 10)
		}
	})
	store, err := Open("s3://backups/shop")
	if err == nil {
		_, err = Read(t.Context(), store, "absent")
	}
	if !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("it fails with %v", err)
	}
}
