package e2e_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

// aRotation is a cluster whose user "tool" has the password "old", which is in a file.
type aRotation struct {
	operator
	files   settingsFolder
	login   []string
	options testcluster.Options
}

func newRotation(t *testing.T, options testcluster.Options) *aRotation {
	r := &aRotation{files: settingsFolder{t, t.TempDir()}}
	options.Flags, options.Login.Password = []string{"--users-file", r.files.write("users", "default all other", "tool all old")}, "other"
	r.operator, r.login = operate(t, testcluster.New(t, options)), []string{"--user", "tool", "--password-file", r.files.write("password", "old")}
	r.options = options
	return r
}

// switchPassword takes the first two steps, and returns once the second may end.
func (r *aRotation) switchPassword(others ...operator) {
	listed := func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Warnings, func(line string) bool { return strings.Contains(line, "tool still uses its old password") })
	}
	r.files.write("users", "default all other", "tool all old", "tool all new")
	for _, o := range append(others, r.operator) {
		reload(r.t, "msg=reloaded", o.cluster.Nodes()...)
		o.await("the old password is listed", listed)
	}
	r.files.write("password", "new")
	for _, o := range append(others, r.operator) {
		o.await("it is listed no more", func(s *admin.Status) bool { return !listed(s) })
	}
}

func TestARunningFollowerOrArchiveLogsInWithItsNewPassword(t *testing.T) {
	for _, args := range [][]string{{"follow", "--name", "indexer"}, {"archive", t.TempDir()}} {
		t.Run(args[0], func(t *testing.T) {
			r := newRotation(t, testcluster.Options{Nodes: 3, Partitions: 4})
			tool := r.cluster.Command(t.Context(), append(args, r.login...)...)
			exited := started(t, tool)
			r.await("it has its name", func(s *admin.Status) bool { return len(s.Consumers) > 0 })
			r.switchPassword()
			if len(exited) > 0 {
				t.Errorf("it has ended: %v", <-exited)
			}
		})
	}
}

func TestARunningShipperLogsInWithItsNewPassword(t *testing.T) {
	r := newRotation(t, testcluster.Options{Nodes: 1, Partitions: 4})
	r.options.NoInit = true
	west := operate(t, testcluster.New(t, r.options))
	started(t, r.cluster.Command(t.Context(), append([]string{"standby", peerFlag(west)}, r.login...)...))
	awaitMark(west)
	r.switchPassword(west)
	awaitMark(west)
}

func started(t *testing.T, cmd *exec.Cmd) (exited chan error) {
	cmd.Stderr, exited = t.Output(), make(chan error, 1)
	noError(t, cmd.Start())
	done := make(chan struct{})
	go func() { exited <- cmd.Wait(); close(done) }()
	t.Cleanup(func() { <-done })
	return exited
}
