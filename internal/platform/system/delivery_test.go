package system

import (
	"io"
	"os"
	"testing"
	"time"
)

func TestNothingIsUndeliveredOnceThePeerHasReadOrGone(t *testing.T) {
	onEveryHost(t, func(r rig) {
		for _, reads := range []bool{true, false} {
			client, server := r.connect()
			s, sent := must(r.poller().Attach(server, 7)), 0
			for block, n := pattern(1<<20), 1<<20; n == len(block); sent += n {
				n = must(s.Write(block))
			}
			if s.CloseWrite(); s.Undelivered() == 0 {
				r.Fatal("a full socket has delivered everything")
			}
			if !reads {
				client.Close()
			} else if n, err := io.Copy(io.Discard, client); n < int64(sent) || os.IsTimeout(err) {
				r.Fatalf("read %d of %d bytes: %v", n, sent, err)
			}
			for began := r.Now(); s.Undelivered() > 0; r.Sleep(time.Millisecond) {
				if r.Now().Sub(began) > patience {
					r.Fatalf("%d bytes stay undelivered (the peer has read: %v)", s.Undelivered(), reads)
				}
			}
		}
	})
}
