package e2e_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

// A boxOffice is a cluster of one partition, with a short history.
type boxOffice struct{ operator }

func openBoxOffice(t *testing.T, nodes int, flags ...string) boxOffice {
	flags = append(flags, "--history-budget", "16MiB", "--journal-size", "128MiB", "--rebuild-after", "1h")
	c := testcluster.New(t, testcluster.Options{Nodes: nodes, Partitions: 1, Copies: 2, Flags: flags})
	return boxOffice{operate(t, c)}
}

func (b boxOffice) sell(seat string) {
	b.must(onlyAt(b.t, b.setOfFirst()[0]).Set(b.ctx, seat, "sold", 0).Err())
}

// trim writes until the active has trimmed all that it has now.
func (b boxOffice) trim() {
	app, filler, seq := onlyAt(b.t, b.setOfFirst()[0]), strings.Repeat("x", 1<<20), b.status().Partitions[0].Seq
	for trimmed := false; !trimmed; {
		b.must(app.Set(b.ctx, "filler", filler, 0).Err())
		s := b.status()
		trimmed = slices.ContainsFunc(s.Nodes, func(n admin.Node) bool {
			return n.Name == s.Partitions[0].Active && slices.ContainsFunc(n.LastTrims, func(t admin.Trim) bool { return t.Through[0].Seq > seq+1 })
		})
	}
}

// changeRoles gives the partition more branches than a consumer is told of.
func (b boxOffice) changeRoles() {
	set := b.setOfFirst()
	for i := range 260 {
		to := set[(i+1)%2]
		b.must(b.cluster.Client().At(to.Addr).Persist(b.ctx, admin.Request{Op: admin.OpMove, Node: to.Name}, nil, func() {}))
		b.await("the handover", func(s *admin.Status) bool { return s.Partitions[0].Active == to.Name && s.Partitions[0].Serving })
	}
}

// lose kills a member, and waits until the set goes on without it.
func (b boxOffice) lose(n *testcluster.Node) {
	n.Kill()
	b.await("a set without it", func(s *admin.Status) bool {
		p := s.Partitions[0]
		return p.Serving && p.Active != n.Name && len(p.Replicas) > 0 && !slices.Contains(p.Replicas, n.Name)
	})
}

// giveUpOneSale leaves the nodes that have it stopped.
func (b boxOffice) giveUpOneSale() (gone []*testcluster.Node) {
	b.sell("kept")
	behind := b.setOfFirst()[1]
	b.lose(behind)
	b.sell("lost")
	gone = b.setOfFirst()
	testcluster.KillAtOnce(gone...)
	b.must(behind.Restart(b.ctx))
	b.giveUp(gone)
	return gone
}

const lostSale = `^p0 #2 put "lost" "sold"\n$`

func TestAnOrphanHasOnlyWhatWasGivenUpThoughTheClusterHasTrimmed(t *testing.T) {
	b := openBoxOffice(t, 6)
	gone := b.giveUpOneSale()
	b.trim()
	b.says(lostSale, "orphans", gone[0].Dir, "--compare", "--changes")
	b.must(gone[1].Restart(b.ctx))
	b.await("status tells of the orphan", warnsOfOrphans)
	b.says(lostSale, "orphans", gone[1].Dir, "--changes")

	path := succeeds(filepath.Glob(gone[0].Dir + "/*.orphan"))(t)[0]
	first := succeeds(os.Stat(path))(t)
	if b.cli("orphans", gone[0].Dir, "--compare"); !os.SameFile(first, succeeds(os.Stat(path))(t)) {
		t.Error("the file was replaced, though it might have had changes that have been trimmed since")
	}
	b.must(os.Remove(path))
	b.changeRoles()
	b.trim()
	b.refuses("the cluster may have some of them too", "orphans", gone[0].Dir, "--compare", "--changes")
	b.says(`unknown to 2 `, "orphans", gone[0].Dir)
}

func TestANodeThatWasOnlyAwayHasNoOrphans(t *testing.T) {
	for _, recovered := range []bool{false, true} {
		t.Run(fmt.Sprint("recovered before: ", recovered), func(t *testing.T) {
			b := openBoxOffice(t, 5)
			if gone := b.setOfFirst(); recovered {
				testcluster.KillAtOnce(gone...)
				b.giveUp(gone)
				eachNode(gone, func(n *testcluster.Node) { b.must(n.Restart(b.ctx)) })
			}
			b.cli("copies", "4")
			b.sell("kept")
			away := b.setOfFirst()[2:]
			eachNode(away, b.lose)
			b.changeRoles()
			b.must(away[0].Restart(b.ctx))
			b.await("it is a member again", func(s *admin.Status) bool { return slices.Contains(s.Partitions[0].Replicas, away[0].Name) })
			b.says("nothing is set aside", "orphans", away[0].Dir)
			b.trim()
			b.says("nothing is set aside", "orphans", away[1].Dir, "--compare")
		})
	}
}

func TestHistoryIsNotTrimmedForItsAgeBeforeItIsSetAside(t *testing.T) {
	const age = 16 * time.Second
	b := openBoxOffice(t, 5, "--history-age", age.String())
	gone := b.setOfFirst()
	b.sell("lost")
	b.must(onlyAt(t, gone[0]).Del(b.ctx, "lost").Err())
	due := time.Now().Add(age * 13 / 16)
	for _, n := range gone {
		soon(t, "a checkpoint", func() bool { return len(succeeds(filepath.Glob(n.Dir+"/history-*[0-9]"))(t)) > 0 })
	}
	eachNode(gone, (*testcluster.Node).Freeze)
	b.giveUp(gone)
	others := b.cluster.Except(gone...)
	eachNode(others, (*testcluster.Node).Freeze)
	gone[0].Thaw()
	gone[1].Kill()
	b.must(gone[1].Restart(b.ctx))
	time.Sleep(max(time.Until(due), 0) + age/8) // in which nothing should happen
	eachNode(others, (*testcluster.Node).Thaw)
	b.must(b.cluster.WaitSettled(b.ctx))
	for _, n := range gone {
		b.says(`^p0 #1 put "lost" "sold"\np0 #2 delete "lost"\n$`, "orphans", n.Dir, "--changes")
	}
}

func TestComparingAFolderChangesNoneOfItsFiles(t *testing.T) {
	b := openBoxOffice(t, 5)
	gone := b.setOfFirst()
	for _, seat := range []string{"first", "second", "damaged", "fourth", "fifth"} {
		b.sell(seat)
	}
	testcluster.KillAtOnce(gone...)
	b.giveUp(gone)
	for i, damage := range []func(journal []byte){
		func(journal []byte) { journal[bytes.Index(journal, []byte("damaged"))]++ },
		func(journal []byte) { clear(journal[:8<<10]) },
	} {
		dir := gone[i].Dir
		journal := succeeds(os.ReadFile(dir + "/journal"))(t)
		damage(journal)
		b.must(os.WriteFile(dir+"/journal", journal, 0o600))
		before := sumsOfFiles(t, dir)
		b.refuses("is damaged", "orphans", dir, "--compare")
		if after := sumsOfFiles(t, dir); !maps.Equal(before, after) {
			t.Errorf("the files were %x, and are %x", before, after)
		}
	}
	b.says(`^p0 #1 put "first" "sold"\np0 #2 put "second" "sold"\n$`, "orphans", gone[0].Dir, "--changes")
}

// sumsOfFiles leaves out the orphans.
func sumsOfFiles(t *testing.T, dir string) map[string][sha256.Size]byte {
	sums := map[string][sha256.Size]byte{}
	for _, e := range succeeds(os.ReadDir(dir))(t) {
		if e.Type().IsRegular() && filepath.Ext(e.Name()) != ".orphan" {
			sums[e.Name()] = sha256.Sum256(succeeds(os.ReadFile(filepath.Join(dir, e.Name())))(t))
		}
	}
	return sums
}
