package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestEverySinkKeepsAChangesDatabase(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	o, node := operate(t, d.Cluster), wire.Dial(t, d.Addrs()[0], 2)
	for _, database := range []string{"0", "2", "3", "7"} {
		node.Want("+OK", "SELECT", database)
		node.Want("+OK", "SET", "key"+database, "1")
	}
	var posted, produced transcript
	file := filepath.Join(t.TempDir(), "stored")
	for _, sink := range []struct {
		args []string
		read func() []byte
	}{
		{[]string{"--http", flakyEndpoint(t, &posted)}, posted.read},
		{[]string{"--kafka", d.flakyKafka(&produced), "--kafka-topic", "changes"}, produced.read},
		{[]string{"--", "sh", "-c", `while read -r l; do case $l in *'"batch"'*) n=${l##*:}; echo "ack ${n%?}";; *) echo "$l" >> "$0";; esac; done`, file},
			func() []byte { return succeeds(os.ReadFile(file))(t) }},
	} {
		o.cli(append([]string{"follow", "--until", "now", "--database", "0,2,7"}, sink.args...)...)
		var keys []string
		soon(t, "three changes at "+sink.args[0], func() bool {
			keys = nil
			for _, line := range printedLines(t, string(sink.read())) {
				keys = append(keys, fmt.Sprint(line.Database, ":", line.Key))
			}
			slices.Sort(keys)
			keys = slices.Compact(keys) // the sinks are flaky, so a batch may come twice
			return len(keys) >= 3
		})
		if got := strings.Join(keys, " "); got != "0:key0 2:key2 7:key7" {
			t.Errorf("%s got %s", sink.args[0], got)
		}
	}
}
