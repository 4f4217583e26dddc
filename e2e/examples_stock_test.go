//go:build interop

package e2e_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

func TestPythonAndJavaScriptConsumersGetEveryChangeInOrder(t *testing.T) {
	npm := exec.Command("npm", "ci", "--prefix", "../examples/follow-js")
	if out, err := npm.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for name, argv := range map[string][]string{
		"Python":     {"/usr/bin/python3", "../examples/consume.py"},
		"JavaScript": {"node", "../examples/follow-js/consume.js"},
	} {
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
