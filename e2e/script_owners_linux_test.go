package e2e_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

func TestScriptsKeepTheirOwnersThroughAHandover(t *testing.T) {
	checkOwnersAfter(t, func(g *testcluster.Gateway) { replace(t, g)() })
}

func TestScriptsKeepTheirOwnersThroughHiddenCrashes(t *testing.T) {
	checkOwnersAfter(t, func(g *testcluster.Gateway) {
		for range 2 { // the second finds what the first has salvaged
			crashAs(t, g, redis.Options{Addr: g.Addr, Password: "hush"}, func() {})
		}
	}, "--supervise", "--hide-crashes")
}

func checkOwnersAfter(t *testing.T, change func(*testcluster.Gateway), flags ...string) {
	users := filepath.Join(t.TempDir(), "users")
	noError(t, os.WriteFile(users, []byte("default all hush\na data hush prefix=a:\nb data hush prefix=b:\n"), 0o600))
	options := testcluster.Options{Nodes: 1, Partitions: 1, Flags: []string{"--users-file", users}}
	options.Login.Password = "hush"
	g := succeeds(testcluster.New(t, options).StartGateway(t.Context(), append(flags, testcluster.HandoverFlag, "--users-file", users)...))(t)
	as := func(user string) redis.Options { return redis.Options{Addr: g.Addr, Username: user, Password: "hush"} }
	a, b := steadfast(t, as("a")), steadfast(t, as("b"))
	load := func(app *redis.Client, source string) string {
		return succeeds(app.ScriptLoad(t.Context(), source).Result())(t)
	}
	load(b, "return 'both'")
	hashes := []string{load(steadfast(t, as("default")), "return 'all'"), load(a, "return 'both'"), load(a, "return 'a'"), load(b, "return 'b'")}
	change(g)
	for app, want := range map[*redis.Client][4]bool{a: {true, true, true, false}, b: {true, true, false, true}} {
		if got := succeeds(app.ScriptExists(t.Context(), hashes...).Result())(t); [4]bool(got) != want {
			t.Errorf("%s finds %v, want %v", app.Options().Username, got, want)
		}
	}
}
