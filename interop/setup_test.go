//go:build interop

package interop

import (
	"context"
	"sync"
	"testing"
	"time"

	"example.com/baton/interop/drivers"
)

// patience is how long a client with default options may take to find a new active.
const patience = 30 * time.Second

var installJS = sync.OnceValue(func() error { return drivers.Npm("ci") })

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// patiently returns a context that ends with our patience.
func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// connect starts a client that lasts as long as the test.
func connect(t *testing.T, name string, o drivers.Options) drivers.Client {
	t.Helper()
	must(t, installJS())
	client, err := drivers.Connect(name, o)
	must(t, err)
	t.Cleanup(client.Close)
	return client
}
