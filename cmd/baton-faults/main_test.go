package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The records of two machines: x writes a key, and y later misses it.
const (
	recordX = `{"kind":"clock","source":"x","sent":1}
{"kind":"call","source":"x","sent":1,"got":2,"commands":[["CHANGES.INFO"]],"reply":["history","0000000000000001","partitions",1]}
{"kind":"call","source":"x","sent":3,"got":4,"commands":[["SET","k","v"]],"reply":"OK"}
{"kind":"finished","source":"x","sent":9}
`
	recordY = `{"kind":"clock","source":"y","sent":1}
{"kind":"call","source":"y","sent":7,"got":8,"commands":[["GET","k"]]}
{"kind":"finished","source":"y","sent":9}
`
)

func TestCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("TMPDIR", t.TempDir())
	for name, content := range map[string]string{"x": recordX, "y": recordY, "torn": recordX[:100]} {
		if err := os.WriteFile(name, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct{ args, out, err string }{
		{"check x", "\nok\n", ""},
		{"check x y", "P6 linearizable", "fails the check"},
		{"check torn", "", "read torn: event 2"},
		{"run --faults flood", "", `no fault "flood"`},
		{"run --groups 0", "", "at least one"},
		{"run --commands geo", "", `no family of commands "geo"`},
		{"record out", "", `"addr" not set`},
	} {
		var out strings.Builder
		cmd := newRootCommand()
		cmd.SetArgs(strings.Fields(c.args))
		cmd.SetOut(&out)
		err := cmd.Execute()
		if (err == nil) != (c.err == "") || err != nil && !strings.Contains(err.Error(), c.err) || !strings.Contains(out.String(), c.out) {
			t.Errorf("%s: error %v, output:\n%s", c.args, err, &out)
		}
	}
	if left, _ := filepath.Glob(filepath.Join(os.TempDir(), "baton-faults-*")); len(left) > 0 {
		t.Errorf("refused runs left %v", left)
	}
}
