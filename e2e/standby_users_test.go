package e2e_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/testing/testcluster"
)

func TestAStandbyWarnsOfUsersThatOnlyThePrimaryHasChanged(t *testing.T) {
	files := []string{filepath.Join(t.TempDir(), "users"), filepath.Join(t.TempDir(), "users")}
	var both []operator
	for i, file := range files {
		noError(t, os.WriteFile(file, []byte("auditor read another-secret\n"), 0o600))
		options := testcluster.Options{Nodes: 1, Partitions: 1, NoInit: i == 1, Env: []string{"BATON_PASSWORD=secret"}, Flags: []string{"--users-file", file}}
		options.Login.Password = "secret"
		both = append(both, operate(t, testcluster.New(t, options)))
	}
	east, west := both[0], both[1]
	kill := (&regions{t, east, west}).ship(east, west)
	awaitMark(west)
	warns := func(s *admin.Status) bool { return slices.Contains(s.Warnings, admin.OtherUsers) }
	change := func(i int) {
		noError(t, os.WriteFile(files[i], []byte("clerk read a-third-secret\n"), 0o600))
		noError(t, syscall.Kill(both[i].cluster.Node(0).Pid(), syscall.SIGHUP))
	}

	change(0)
	west.await("it warns", warns)
	kill()
	if said := west.cli("promote", "--dry-run"); !strings.Contains(said, admin.OtherUsers) {
		t.Errorf("a dry run says: %s", said)
	}
	change(1)
	west.await("it warns no more", func(s *admin.Status) bool { return !warns(s) })
}

func TestOnlyAnAdminMayTouchAStandbysName(t *testing.T) {
	file := filepath.Join(t.TempDir(), "users")
	noError(t, os.WriteFile(file, []byte("indexer streams another-secret\n"), 0o600))
	options := testcluster.Options{Nodes: 1, Partitions: 1, Env: []string{"BATON_PASSWORD=secret"}, Flags: []string{"--users-file", file}}
	options.Login.Password = "secret"
	addr := testcluster.New(t, options).Addrs()[0]
	indexer := redis.NewClient(&redis.Options{Addr: addr, Username: "indexer", Password: "another-secret"})
	operator := redis.NewClient(&redis.Options{Addr: addr, Password: "secret"})
	defer func() { _, _ = indexer.Close(), operator.Close() }()

	noError(t, indexer.Do(t.Context(), "CHANGES.FORGET", 0, "index").Err())
	saying(t, indexer.Do(t.Context(), "CHANGES.FORGET", 0, history.StandbyName).Err(), "NOPERM")
	noError(t, operator.Do(t.Context(), "CHANGES.FORGET", 0, history.StandbyName).Err())
}
