package e2e_test

import (
	"path/filepath"
	"strings"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// restoreForAWhile backs a lone node up, writes the keys "late", and restores it in place. It returns what gives the restore up.
func (d *depot) restoreForAWhile(beforehand func()) (giveUp func()) {
	backup, original, n := d.backUp(), filepath.Join(d.t.TempDir(), "original"), d.Node(0)
	d.set("late", 20, 20, 8)
	beforehand()
	n.Kill()
	d.must(testcluster.SaveImage(n.Dir, original))
	d.restoreInPlace(backup)
	return func() {
		d.must(testcluster.RestoreImage(n, original))
		d.must(n.Restart(d.ctx))
		d.must(d.WaitHealthy(d.ctx))
	}
}

func TestACursorFromARestoreThatWasGivenUpRewindsItsName(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	cursor := "0"
	consumeUpTo := func(key string) (lines string) {
		d.set(key, 1, 1, 8)
		gateway := succeeds(d.StartGateway(d.ctx))(t)
		defer gateway.Kill()
		reader := wire.Dial(t, gateway.Addr, 2)
		for done := false; !done; {
			done = strings.Contains(lines, `"key":"`+key) // one more call acknowledges it
			reply := reader.Call("CHANGES.CONSUME", "n", cursor, "BLOCK", "20")
			if len(reply.Parts) != 2 || d.ctx.Err() != nil {
				t.Fatalf("the gateway answered %v", reply)
			}
			cursor = reply.Parts[0].Text
			for _, line := range reply.Parts[1].Parts {
				lines += line.Text + "\n"
			}
		}
		d.awaitLag("n", 0)
		return lines
	}
	consumeUpTo("early")
	giveUp := d.restoreForAWhile(func() {
		if lines := consumeUpTo("original"); strings.Contains(lines, "rewound") {
			t.Errorf("another gateway of the same cluster gave:\n%s", lines)
		}
	})
	consumeUpTo("restored")
	giveUp()
	if lines := consumeUpTo("back"); !strings.Contains(lines, "rewound") || strings.Count(lines, `"key":"late`) != 20 {
		t.Errorf("the original gave:\n%s", lines)
	}
	if lines := consumeUpTo("again"); strings.Contains(lines, "rewound") {
		t.Errorf("it was rewound twice:\n%s", lines)
	}
}

func TestAProcessThatReturnsToTheOriginalRewindsTheOthersSharesToo(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 16})
	catchUp := func() {
		m := d.follow(changes.Config{Name: "n", UntilNow: true}).until(nil)
		d.must(m.Commit(d.ctx))
		m.Close()
	}
	catchUp()
	giveUp := d.restoreForAWhile(catchUp)
	other := d.follow(changes.Config{Name: "n", Seat: "other"})
	d.awaitMembers("n", 1)
	survivor := d.follow(changes.Config{Name: "n", Seat: "survivor"})
	d.awaitMembers("n", 2)
	d.Node(0).Kill()
	other.Close()
	giveUp()
	d.set("back", 200, 200, 8)
	holds := func(prefix string) (count int) {
		for _, keys := range survivor.keys {
			for key := range keys {
				if strings.HasPrefix(key, prefix) {
					count++
				}
			}
		}
		return count
	}
	if survivor.until(func() bool { return holds("back") == 200 }); holds("late") != 20 {
		t.Errorf("the sink has %d of the original's 20 last keys", holds("late"))
	}
}
