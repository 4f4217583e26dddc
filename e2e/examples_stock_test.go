//go:build interop

package e2e_test

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster"
)

func TestPythonAndJavaScriptConsumersGetEveryChangeInOrder(t *testing.T) {
	npm := exec.Command("npm", "ci", "--prefix", "../examples/follow-js", "--prefer-offline", "--no-audit", "--no-fund")
	if out, err := npm.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Run("JavaScript with a busy reader", javaScriptAcknowledgesOnlyWhatItHasPrinted)
	for name, argv := range map[string][]string{
		"Python":     {"/usr/bin/python3", "../examples/consume.py"},
		"JavaScript": {"node", "../examples/follow-js/consume.js"},
	} {
		t.Run(name+" through an outage", func(t *testing.T) { consumeThroughAnOutage(t, argv) })
		t.Run(name, func(t *testing.T) {
			d := newDepot(t, testcluster.Options{Nodes: 4, Partitions: 16})
			gateway := succeeds(d.StartGateway(d.ctx))(t)
			printed := succeeds(os.OpenFile(filepath.Join(t.TempDir(), "printed"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))(t)
			t.Cleanup(func() { printed.Close() })
			command := func() *exec.Cmd {
				cmd := exec.Command(argv[0], argv[1], "redis://"+gateway.Addr)
				cmd.Stdout, cmd.SysProcAttr = printed, testcluster.EndWithParent()
				return cmd
			}
			spareOne, spareOther := d.keepKilling(command), d.keepKilling(command)
			want := d.writeThroughFaults(2)
			spareOne()
			spareOther()
			d.wantDelivery(name, func() []byte {
				text := succeeds(os.ReadFile(printed.Name()))(t)
				return text[:bytes.LastIndexByte(text, '\n')+1]
			}, want)
		})
	}
}

func consumeThroughAnOutage(t *testing.T, argv []string) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	gateway, output := succeeds(d.StartGateway(d.ctx))(t), succeeds(os.Create(filepath.Join(t.TempDir(), "output")))(t)
	defer output.Close()
	cmd := exec.CommandContext(d.ctx, argv[0], argv[1], "redis://"+gateway.Addr)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = output, output, testcluster.EndWithParent()
	d.must(cmd.Start())
	exited := make(chan error, 1)
	go func() { exited <- cmd.Wait() }()
	prints := func(text string) {
		t.Helper()
		soon(t, "it prints "+text, func() bool {
			printed := succeeds(os.ReadFile(output.Name()))(t)
			if len(exited) > 0 {
				t.Fatalf("%v:\n%s", <-exited, printed)
			}
			return bytes.Contains(printed, []byte(text))
		})
	}
	d.set("before", 1, 1, 1)
	prints(`"before`)
	d.Node(0).Kill()
	d.must(gateway.Restart(d.ctx))
	prints("UNAVAILABLE")
	d.must(d.Node(0).Restart(d.ctx))
	d.must(d.WaitHealthy(d.ctx))
	d.set("after", 1, 1, 1)
	prints(`"after`)
}

func javaScriptAcknowledgesOnlyWhatItHasPrinted(t *testing.T) {
	const writes = 3000
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	d.set("k", writes, writes, 1000)
	cmd := exec.Command("node", "../examples/follow-js/consume.js", "redis://"+succeeds(d.StartGateway(d.ctx))(t).Addr)
	cmd.SysProcAttr = testcluster.EndWithParent()
	out := succeeds(cmd.StdoutPipe())(t)
	d.must(cmd.Start())
	succeeds(out.Read(make([]byte, 1)))(t)
	time.Sleep(time.Second) // in which it could acknowledge everything, though nobody reads
	d.must(cmd.Process.Kill())
	printed := bytes.Count(succeeds(io.ReadAll(out))(t), []byte{'\n'})
	_ = cmd.Wait()
	if rest := d.follow(changes.Config{Name: "audit", UntilNow: true}).until(nil).changes; printed+rest < writes {
		t.Errorf("%d changes were printed, and %d were left for the next process", printed, rest)
	}
}
