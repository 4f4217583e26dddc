package commandtest

import (
	"testing"

	"example.com/baton/internal/testing/valkey"
)

// StartValkey runs an empty Valkey whose answers can be compared with Baton's, until the test ends. It returns its address.
func StartValkey(t testing.TB) string {
	t.Helper()
	// One HSCAN must cover a small hash, however long its numbers grow.
	return valkey.New(t, "--databases", "1", "--hash-max-listpack-value", "10000").Addr
}
