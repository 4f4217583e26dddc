package consume

import (
	"testing"
	"time"

	"example.com/baton/client"
)

func TestAJoinFromAfarHasTimeForItsRoundTrips(t *testing.T) {
	r := newReader(t)
	r.service.joinTimeout = 0 // so that it has only the time for those
	if _, _, err := r.call("n 0 FROM NOW"); client.Code(err) != "UNAVAILABLE" {
		t.Fatalf("a join with no time got %v", err)
	}
	r.dialTime = time.Second
	r.expect("FROM NOW BLOCK 0", "")
	r.write("a")
	r.expect("FROM NOW", "a")
}
