package e2e_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/format"
	"example.com/baton/internal/testing/testcluster"
)

const walkers, keysEach = 16, 40

// In a walk, each walker writes 1, 2, 3 and so on, going round keys of many partitions, and sends each write only once the
// last is acknowledged. So at any one moment a walker's keys hold consecutive numbers. A write is a transaction of two keys,
// and of two more in other partitions.
type walk struct {
	acknowledged [walkers]atomic.Int64
	stop         func() error
}

func stepKey(walker, n int) string { return fmt.Sprintf("step:{%d:%d}", walker, n%keysEach) }

func farKeys(walker, n int) []string {
	return []string{fmt.Sprintf("cart:%d:%d", walker, n%keysEach), fmt.Sprintf("ticket:%d:%d", walker, n%keysEach)}
}

func (d *depot) crossSlotsApp() *redis.Client {
	app := redis.NewClient(&redis.Options{Addr: succeeds(d.StartGateway(d.ctx))(d.t).Addr, ReadTimeout: time.Minute})
	d.t.Cleanup(func() { _ = app.Close() })
	return app
}

func (d *depot) walk() *walk {
	app := d.crossSlotsApp()
	ctx, cancel := context.WithCancel(d.ctx)
	var group errgroup.Group
	w := &walk{stop: func() error { cancel(); return group.Wait() }}
	for walker := range walkers {
		group.Go(func() error {
			for n := 1; ctx.Err() == nil; n++ {
				if _, err := app.TxPipelined(d.ctx, func(tx redis.Pipeliner) error {
					tx.Set(d.ctx, stepKey(walker, n), n, 0)
					for _, key := range farKeys(walker, n) {
						tx.Incr(d.ctx, key)
					}
					return tx.Incr(d.ctx, stepKey(walker, n)+":count").Err()
				}); err != nil {
					return err
				}
				w.acknowledged[walker].Store(int64(n))
			}
			return nil
		})
	}
	soon(d.t, "every key is written", func() bool { return slices.Min(w.now()) >= keysEach })
	return w
}

func (w *walk) now() (acknowledged []int) {
	for walker := range walkers {
		acknowledged = append(acknowledged, int(w.acknowledged[walker].Load()))
	}
	return acknowledged
}

// wantOneMoment restores a walk, and returns how far each walker had come. That must be at least so far.
func wantOneMoment(t *testing.T, least []int, restore ...string) (reached []int) {
	t.Helper()
	d := newDepot(t, testcluster.Options{Nodes: 1, NoInit: true})
	t.Log(d.cli(append([]string{"restore"}, restore...)...))
	for walker := range walkers {
		var numbers []int
		for n := range keysEach {
			number := succeeds(d.client.Get(d.ctx, stepKey(walker, n)).Int())(t)
			if count := succeeds(d.client.Get(d.ctx, stepKey(walker, n)+":count").Int())(t); count != (number-1)/keysEach+1 {
				t.Fatalf("walker %d's write %d was restored with the count %d", walker, number, count)
			}
			for _, key := range farKeys(walker, n) {
				if count, _ := d.client.Get(d.ctx, key).Int(); count != (number-1)/keysEach+1 {
					t.Fatalf("walker %d's write %d was restored with %s at %d", walker, number, key, count)
				}
			}
			numbers = append(numbers, number)
		}
		first, last := slices.Min(numbers), slices.Max(numbers)
		if last-first != keysEach-1 {
			t.Fatalf("walker %d's write %d was restored without its write %d", walker, last, first+keysEach)
		}
		if reached = append(reached, last); last < least[walker] {
			t.Fatalf("walker %d was restored at write %d, and not %d or later", walker, last, least[walker])
		}
	}
	if names := d.status().Consumers; len(names) > 0 {
		t.Errorf("the restored cluster keeps history for %v", names)
	}
	return reached
}

func TestABackupIsOfOneMoment(t *testing.T) {
	for _, level := range []format.Level{format.Oldest, format.Latest} {
		d := newDepot(t, testcluster.Options{Nodes: 4, Partitions: 64, Level: level})
		w := d.walk()
		least, backups := w.now(), []string{d.backUp()}
		go d.Node(3).Kill()
		backups = append(backups, d.backUp())
		d.must(w.stop())
		for _, dir := range backups {
			wantOneMoment(t, least, dir)
		}
	}
}

// The nodes note their places far more than a write apart, so only the pause makes those one moment.
func TestAMarkIsOneMomentThoughOneNodeHearsOfItLate(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 64, Prepare: func(n *testcluster.Node) {
		if n.Index == 2 {
			n.Flags = []string{"--advertise", delaying(t, n.Addr, "RESUME"), "--peer-advertise", n.PeerAddr, "--http-advertise", n.HTTPAddr}
		}
	}})
	w := d.walk()
	least, dir := w.now(), d.backUp()
	d.must(w.stop())
	wantOneMoment(t, least, dir)
}

// delaying returns the address of a proxy that holds back the requests with some word.
func delaying(t *testing.T, addr, word string) string {
	listener := succeeds(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	serve := func(front net.Conn) {
		defer front.Close()
		back, err := net.Dial("tcp", addr)
		if err != nil {
			return
		}
		defer back.Close()
		go func() { _, _ = io.Copy(front, back) }()
		for buffer := make([]byte, 64<<10); err == nil; {
			var n int
			if n, err = front.Read(buffer); bytes.Contains(buffer[:n], []byte(word)) {
				time.Sleep(100 * time.Millisecond)
			}
			_, _ = back.Write(buffer[:n])
		}
	}
	go func() {
		for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
			go serve(front)
		}
	}()
	return listener.Addr().String()
}

func TestABackupToAnUnknownURLIsRefused(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	d.refuses("give a folder, or a bucket", "backup", "gs://backups/monday")
	if _, err := os.Stat("gs:"); err == nil {
		t.Error("it made a local folder")
	}
}
