package e2e_test

import (
	"strings"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// The string's put has been trimmed and the string is gone, so only the snapshot shows what it was.
func TestFollowGetsAnOverwriteOrAPutInItsPlace(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Copies: 1, MinCopies: 1, Partitions: 1, Flags: []string{"--history-budget", "32MiB"}})
	o, conn, text := operate(t, c), wire.Dial(t, c.Node(0).Addr, 3), strings.Repeat("x", 20_000)
	conn.Want("+OK", "SET", "log", text)
	for filler := strings.Repeat("f", 1<<20); !strings.Contains(o.cli("follow", "--until", "now", "--prefix", "log"), "snapshot"); {
		for range 32 {
			conn.Want("+OK", "SET", "filler", filler)
		}
	}
	c.Node(0).Flags = []string{"--history-budget", "8GiB"} // or what is still in the journal could cause another trim
	o.bounce(0)
	conn = wire.Dial(t, c.Node(0).Addr, 3)
	conn.Pipeline([]string{"MULTI"}, []string{"APPEND", "log", "end"}, []string{"SETRANGE", "log", "1", "y"}, []string{"DEL", "log"}, []string{"EXEC"})

	o.says(`overwrite "log" at 20000 "end"\n.*overwrite "log" at 1 "y"\n.*delete "log"`, "follow", "--until", "now", "--prefix", "log", "--accept", "overwrite")
	o.says(`"op":"overwrite","key":"log","value_type":"string","value":"end","index":20000,`, "follow", "--json", "--until", "now", "--prefix", "log", "--accept", "overwrite")
	o.refuses("none of the ops", "follow", "--accept", "append")

	var puts []any
	for _, line := range printedLines(t, o.cli("follow", "--json", "--until", "now", "--prefix", "log")) {
		if line.Type == "change" && line.Op != "delete" {
			puts = append(puts, line.Value)
		}
	}
	if len(puts) != 2 || puts[0] != text+"end" || puts[1] != "xy"+text[2:]+"end" {
		t.Fatalf("without --accept, the changes have the values %.20q", puts)
	}
}
