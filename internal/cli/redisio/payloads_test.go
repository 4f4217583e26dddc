package redisio

import (
	"fmt"
	"io"
	"net"
	"testing"

	"example.com/baton/client"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

func TestOnlyServersKnownToReadEveryPayloadAreSentOne(t *testing.T) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	for version, reads := range map[string]bool{
		"7.2.4\r\nvalkey_version:9.0.2": false, "7.2.4\r\nvalkey_version:9.2.0": true,
		"8.6.0": false, "8.8.0": true, "8.8.5": false, "8.10.3": true, "8.10.4": false, "8.12.0": false,
	} {
		go func() {
			if conn, err := port.Accept(); err == nil {
				defer conn.Close()
				info := "master_replid:1\r\nrole:slave\r\nredis_version:" + version
				fmt.Fprintf(conn, "$%d\r\n%s\r\n", len(info), info)
				_, _ = io.Copy(io.Discard, conn)
			}
		}()
		c, err := Dial(t.Context(), port.Addr().String(), client.Login{}, DefaultPatience)
		if err != nil {
			t.Fatal(err)
		}
		if p, err := c.Describe(); err != nil || p.PortableOnly == reads {
			t.Errorf("%q is taken for %+v: %v", version, p != nil && p.PortableOnly, err)
		}
		c.Close()
	}
}

// payloadTaker keeps that of the last RESTORE.
type payloadTaker []byte

func (p *payloadTaker) Add(_ string, args ...[]byte) { *p = args[2] }

func TestTheWayBackGivesNoGroupMoreReadsThanEntries(t *testing.T) {
	for given, want := range map[int64]int64{-1: -1, 2: 2, 500: 3} {
		b := rdb.Build(nil, record.Timeline, 2, false)
		b.Add(rdb.RowItem(&timeline.Row{Kind: timeline.Head, ID: timeline.ID{Ms: 9}, Count: 3}))
		b.Add(rdb.RowItem(&timeline.Row{Kind: timeline.Group, Group: []byte("mail"), Count: given}))
		var sent payloadTaker
		value, err := rdb.Open(b.Finish())
		if err == nil {
			err = (&Writer{To: &sent, Scripted: true}).Put([]byte("orders"), value, 0)
		}
		if err == nil {
			value, err = rdb.Open(sent)
		}
		if err != nil {
			t.Fatal(err)
		}
		var got int64
		if err := value.Each(func(it rdb.Item) bool {
			if r := it.Row(); r.Kind == timeline.Group {
				got = r.Count
			}
			return true
		}); err != nil || got != want {
			t.Errorf("a count of %d goes as %d: %v", given, got, err)
		}
	}
}
