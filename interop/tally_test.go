//go:build interop

package interop

import (
	"context"
	"errors"
	"regexp"
	"sync/atomic"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/interop/drivers"
)

// A meddler passes requests on, except for the fifth of one kind and name, which it leaves to a function.
type meddler struct {
	drivers.Client
	kind    drivers.Kind
	name    string
	seen    atomic.Int64
	instead func(context.Context, drivers.Request) ([]string, error)
}

func (m *meddler) Do(ctx context.Context, r drivers.Request) ([]string, error) {
	if r.Kind == m.kind && r.Name == m.name && m.seen.Add(1) == 5 {
		return m.instead(ctx, r)
	}
	return m.Client.Do(ctx, r)
}

func TestTallyNoticesOneBadRequest(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1})
	client := connect(t, "go-redis", drivers.Options{Addrs: c.Addrs()})
	resend := func(ctx context.Context, r drivers.Request) ([]string, error) {
		_, _ = client.Do(ctx, r)
		return client.Do(ctx, r)
	}
	lose := func(ctx context.Context, r drivers.Request) ([]string, error) {
		defer func() { _, _ = client.Do(ctx, drivers.Request{Kind: drivers.Command, Name: "DECR", Keys: r.Keys}) }()
		return client.Do(ctx, r)
	}
	fail := func(context.Context, drivers.Request) ([]string, error) { return nil, errors.New("TRYAGAIN") }
	for name, test := range map[string]struct {
		meddler *meddler
		want    string
	}{
		"a resent INCR":        {&meddler{kind: drivers.Command, name: "INCR", instead: resend}, "counter"},
		"a resent transaction": {&meddler{kind: drivers.Transaction, name: "INCR", instead: resend}, "counter"},
		"a resent ZADD":        {&meddler{kind: drivers.Command, name: "ZADD", instead: resend}, "ZADD of a new member|waiting rooms"}, // if a rival pops in between
		"a resent ZPOPMIN":     {&meddler{kind: drivers.Command, name: "ZPOPMIN", instead: resend}, "waiting rooms"},
		"a lost INCR":          {&meddler{kind: drivers.Command, name: "INCR", instead: lose}, "counter"},
		"an error":             {&meddler{kind: drivers.Script, name: "INCR", instead: fail}, "TRYAGAIN"},
	} {
		test.meddler.Client = client
		tally := drivers.Count(test.meddler, name)
		must(t, tally.Mark(drivers.Lanes)(patiently(t)))
		if err := tally.Stop(patiently(t)); err == nil || !regexp.MustCompile(test.want).MatchString(err.Error()) {
			t.Errorf("after %s, the tally reports %v, want %q", name, err, test.want)
		}
	}
}
