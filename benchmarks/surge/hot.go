package surge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/baton/benchmarks/rig"
)

const (
	pageKey   = "{gala}page"
	pageBytes = 16 << 10
	// editTime is how long the page stays the same.
	editTime = 20 * time.Millisecond
)

// page is a value that everybody reads, and one writer keeps replacing. It is random text, and then its edition.
type page struct {
	text         []byte
	sent, stored atomic.Int64 // editions
}

func newPage() *page {
	p := &page{text: make([]byte, pageBytes-8)}
	for i := range p.text {
		p.text[i] = byte('a' + rand.IntN(26))
	}
	return p
}

func (p *page) edit(ctx context.Context, to *redis.Client) error {
	edition := p.sent.Add(1)
	if err := to.Set(ctx, pageKey, fmt.Sprintf("%s%08d", p.text, edition), 0).Err(); err != nil {
		return err
	}
	p.stored.Store(edition)
	return nil
}

// check is given the reply to a read, and the edition that had been stored when that was sent.
func (p *page) check(reply []byte, least int64) error {
	digits, whole := bytes.CutPrefix(reply, p.text)
	if edition, _ := strconv.ParseInt(string(digits), 10, 64); !whole || edition < least || edition > p.sent.Load() {
		return fmt.Errorf("after edition %d, a read of the page got %d bytes that end in %.20s", least, len(reply), digits)
	}
	return nil
}

// spread returns what some servers together give a crowd in a closed loop, in thousands a second.
func spread(ctx context.Context, c crowd, addrs []string) (thousands float64, err error) {
	var crowds []crowd
	c.conns, c.threads = c.conns/len(addrs), max(c.threads/len(addrs), 1)
	for _, addr := range addrs {
		c.addrs = []string{addr}
		crowds = append(crowds, c)
	}
	got, err := offer(ctx, warmup+measured, crowds...)
	for _, t := range got {
		thousands += t.rate(warmup, warmup+measured) / 1e3
	}
	return thousands, err
}

// hotPage reads one large key.
func hotPage(ctx context.Context, _ rig.Cluster, gateways []string) (figures []figure, err error) {
	p, writer := newPage(), redis.NewClient(&redis.Options{Addr: gateways[0], MaxRetries: -1})
	defer writer.Close()
	if err := p.edit(ctx, writer); err != nil {
		return nil, err
	}
	var editor errgroup.Group
	var ended atomic.Bool
	editor.Go(func() (err error) {
		for ; err == nil && !ended.Load(); time.Sleep(editTime) {
			err = p.edit(ctx, writer)
		}
		return err
	})
	c := crowd{conns: 64, threads: 2 * *threads, batch: 16, mix: func() verb { return getPage }, page: p}
	one, errOne := spread(ctx, c, gateways[:1])
	two, errTwo := spread(ctx, c, gateways[:2])
	ended.Store(true)
	return []figure{{"Reads of one 16 KB key, thousands a second", one}, {"The same through two gateways", two}}, errors.Join(errOne, errTwo, editor.Wait())
}

// hotHolds holds free seats of one event. Each gateway's link is served by another worker, if the node has that many.
func hotHolds(ctx context.Context, _ rig.Cluster, gateways []string) ([]figure, error) {
	c := crowd{conns: 64, threads: *threads, batch: 16, mix: holding}
	one, errOne := spread(ctx, c, gateways[:1])
	all, errAll := spread(ctx, c, gateways)
	return []figure{{"Holds on one tag, thousands a second", one}, {"The same through four gateways", all}}, errors.Join(errOne, errAll)
}
