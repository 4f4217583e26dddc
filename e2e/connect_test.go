package e2e_test

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/auth/authtest"
	"example.com/baton/internal/testing/testcluster"
)

func TestCommandWithoutTLSIsToldToUseIt(t *testing.T) {
	authority := authtest.New(t)
	login := client.Options{TLS: succeeds(auth.ClientTLS(authority.CAFile))(t)}
	o := operate(t, testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: tlsFlagsOf(authority), Login: login}))
	for _, args := range [][]string{{"status"}, {"follow"}, {"forget", "n"}, {"backup", t.TempDir()}} {
		o.refuses("takes only TLS connections: pass --tls", args...)
	}
	o.cli("status", "--tls-ca", authority.CAFile)
}

func TestFollowTrustsAnAuthorityThatIsAddedToItsFile(t *testing.T) {
	old, next := authtest.New(t), authtest.New(t)
	join := func(to string, from ...string) {
		var text []byte
		for _, file := range from {
			text = append(text, succeeds(os.ReadFile(file))(t)...)
		}
		noError(t, os.WriteFile(to, text, 0o600))
	}
	both, followers := filepath.Join(t.TempDir(), "both.pem"), filepath.Join(t.TempDir(), "ca.pem")
	join(both, old.CAFile, next.CAFile)
	join(followers, old.CAFile)
	login := client.Options{TLS: succeeds(auth.ClientTLS(both))(t)}
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1, Flags: tlsFlagsOf(old), Login: login})
	app := redis.NewClient(&redis.Options{Addr: c.Node(0).Addr, TLSConfig: login.TLS})
	defer app.Close()
	var output transcript
	follow := c.Command(t.Context(), "follow", "--tls-ca", followers)
	printed := succeeds(follow.StdoutPipe())(t)
	noError(t, follow.Start())
	defer func() { _ = follow.Process.Kill(); _ = follow.Wait() }()
	go func() {
		for lines := bufio.NewScanner(printed); lines.Scan(); {
			output.add(lines.Bytes())
		}
	}()
	deliver := func(key string) {
		soon(t, "the write of "+key, func() bool { return app.Set(t.Context(), key, 1, 0).Err() == nil })
		soon(t, "the line of "+key, func() bool { return bytes.Contains(output.read(), []byte(key)) })
	}
	deliver("before")

	join(followers, both)
	c.Node(0).Kill()
	join(old.CAFile, next.CAFile)
	join(old.CertFile, next.CertFile)
	join(old.KeyFile, next.KeyFile)
	noError(t, c.Node(0).Restart(t.Context()))
	deliver("after")
}

func TestRecreatedClusterIsToldApart(t *testing.T) {
	positions := filepath.Join(t.TempDir(), "positions")
	for run := range 2 {
		d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
		d.set("seat:", 1, 1, 16)
		d.says(`"history":"`+d.status().History+`"`, "follow", "--json", "--name", "n", "--until", "now")
		if resume := []string{"follow", "--json", "--until", "now", "--position-file", positions}; run == 0 {
			d.says(`"key":"seat:`, resume...)
		} else {
			d.refuses("is from history", resume...)
		}
	}
}
