package e2e_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/testing/testcluster"
)

// setOfFirst returns the members of partition 0, the active first.
func (o operator) setOfFirst() []*testcluster.Node {
	p := o.status().Partitions[0]
	set := []*testcluster.Node{o.cluster.Named(p.Active)}
	for _, name := range p.Replicas {
		set = append(set, o.cluster.Named(name))
	}
	return set
}

// giveUp recovers a cluster of one partition, whose set is out of reach.
func (o operator) giveUp(set []*testcluster.Node) (printed string) {
	o.t.Helper()
	o.await("the partition waits for an operator", func(s *admin.Status) bool {
		return s.Controller != "" && strings.Contains(s.Partitions[0].Problem, "baton recover")
	})
	return o.cli("recover", "--yes", "--addr", o.cluster.Except(set...)[0].Addr)
}

func eachNode(nodes []*testcluster.Node, do func(*testcluster.Node)) {
	for _, n := range nodes {
		do(n)
	}
}

// onlyAt returns a client that follows no redirect, and sends nothing twice.
func onlyAt(t *testing.T, n *testcluster.Node) *redis.Client {
	app := redis.NewClient(&redis.Options{Addr: n.Addr, MaxRetries: -1, ReadTimeout: 20 * time.Second})
	t.Cleanup(func() { _ = app.Close() })
	return app
}

func warnsOfOrphans(s *admin.Status) bool {
	return slices.ContainsFunc(s.Warnings, func(w string) bool { return strings.Contains(w, "baton orphans") })
}

// Pausing each side in turn stands for a split that the operator's tool cannot see across.
func TestASetThatRecoverGaveUpServesNoMore(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 7, Partitions: 1, Wired: true})
	o := operate(t, c)
	set := o.setOfFirst()
	shopper := onlyAt(t, set[0])
	o.must(shopper.Set(o.ctx, "seat", "ann", 0).Err())
	eachNode(c.Except(set...), (*testcluster.Node).Freeze)
	heal := succeeds(c.Sever(set, c.Except(set...), true))(t)
	eachNode(set, (*testcluster.Node).Freeze)
	eachNode(c.Except(set...), (*testcluster.Node).Thaw)
	o.giveUp(set)
	eachNode(set, (*testcluster.Node).Thaw)
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); {
		if shopper.Set(o.ctx, "seat", "bob", 0).Err() == nil || shopper.Get(o.ctx, "seat").Err() == nil {
			t.Fatal("it serves after the recovery")
		}
	}
	heal()
	o.must(c.WaitSettled(o.ctx))
	o.says(`^p0 #1 put "seat" "ann"\n$`, "orphans", set[0].Dir, "--changes")
}

func TestANodeThatReturnsSetsAsideWhatRecoverGaveUp(t *testing.T) {
	for _, level := range []format.Level{format.Oldest, format.Latest} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			c := testcluster.New(t, testcluster.Options{Nodes: 5, Partitions: 1, Copies: 2, Level: level})
			o := operate(t, c)
			set := o.setOfFirst()
			shopper := onlyAt(t, set[0])
			for _, command := range [][]any{
				{"SET", "seat", "ann", "EX", 3600}, {"HSET", "cart", "a", 1, "b", 2}, {"HDEL", "cart", "a"}, {"RPUSH", "queue", "x", "y"},
				{"LPOP", "queue"}, {"ZADD", "prices", 1.5, "a"}, {"SADD", "sold", "a"}, {"DEL", "sold"},
			} {
				o.must(shopper.Do(o.ctx, command...).Err())
			}
			acknowledged := o.cli("follow", "--from", "start", "--until", "now", "--json")
			acknowledged = regexp.MustCompile(`"token":\d+,`).ReplaceAllString(acknowledged, "") // which is the follower's own
			testcluster.KillAtOnce(set...)
			if out := o.giveUp(set); strings.Contains(out, "You must make sure") {
				t.Errorf("recover says:\n%s", out)
			}
			o.setAll("kept")
			for _, n := range set {
				o.must(n.Restart(o.ctx))
			}
			o.wantAll("kept")
			o.await("status tells of the orphans", warnsOfOrphans)

			o.says(`\n0 +0 +1 to 8 .*\.orphan\n$`, "orphans", set[0].Dir, set[1].Dir)
			for _, n := range set {
				if got := o.cli("orphans", n.Dir, "--json"); got != acknowledged {
					t.Errorf("%s has set aside\n%s\nbut a consumer got\n%s", n.Name, got, acknowledged)
				}
				o.says(`(?s)snapshot-begin.* put "seat" "ann" expires`, "orphans", n.Dir, "--keys")
				for _, path := range succeeds(filepath.Glob(filepath.Join(n.Dir, "*.orphan")))(t) {
					o.must(os.Truncate(path, int64(len(bytes.TrimRight(succeeds(os.ReadFile(path))(t), "\x00"))-20)))
					o.refuses(filepath.Base(path), "orphans", path, "--changes")
					o.must(os.Remove(path))
				}
			}
			o.await("the warning has gone with the files", func(s *admin.Status) bool { return !warnsOfOrphans(s) })
		})
	}
}

// A majority that is cut off sees just what it would if the others had died, so it serves on.
func TestTheWritesOfAReplacedMajorityCanBeReadFromItsFolders(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 1})
	o, replaced := operate(t, c), c.Nodes()[:2]
	o.setAll("kept")
	o.moveAll(replaced[0].Name)
	eachNode(replaced, (*testcluster.Node).Freeze)
	o.replace(replaced)
	o.refuses("another node is running", "orphans", replaced[0].Dir, "--compare", "--addr", c.Node(2).Addr)

	ctx, cancel := context.WithTimeout(o.ctx, time.Minute)
	defer cancel()
	eachNode(c.Except(replaced...), (*testcluster.Node).Freeze)
	eachNode(replaced, (*testcluster.Node).Thaw)
	exits := []func() error{replaced[0].ExpectExit(ctx), replaced[1].ExpectExit(ctx)}
	first, second := onlyAt(t, replaced[0]), onlyAt(t, replaced[1])
	soon(t, "a write", func() bool {
		return first.SetNX(o.ctx, "seat", "ann", 0).Err() == nil || second.SetNX(o.ctx, "seat", "ann", 0).Err() == nil
	})
	eachNode(c.Except(replaced...), (*testcluster.Node).Thaw)
	for _, exit := range exits {
		_ = exit()
	}
	o.says(`^p0 #\d+ put "seat" "ann"\n$`, "orphans", replaced[0].Dir, replaced[1].Dir, "--compare", "--changes", "--addr", c.Node(2).Addr)
}

// replace starts empty nodes under the names of two of three, and recovers.
func (o operator) replace(originals []*testcluster.Node) (successors []*testcluster.Node) {
	o.t.Helper()
	for _, n := range originals {
		successors = append(successors, succeeds(o.cluster.AddNode(o.ctx, "--name", n.Name))(o.t))
	}
	o.await("the empty nodes have joined", func(s *admin.Status) bool { return s.Controller != "" })
	o.says("recovered", "recover", "--yes", "--addr", o.cluster.Except(originals...)[0].Addr)
	o.await("all is whole", isWhole)
	return successors
}

func isWhole(s *admin.Status) bool { return s.Healthy && s.Settled }

// The successors might only be cut off, and serving. So it takes the operator to say that they are gone.
func TestOriginalsSayHowToTakeThePlaceOfLostSuccessors(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 4})
	o, originals := operate(t, c), c.Nodes()[:2]
	o.setAll("first")
	testcluster.KillAtOnce(originals...)
	successors := o.replace(originals)
	o.setAll("kept")
	testcluster.KillAtOnce(successors...)
	for _, n := range originals {
		o.must(n.Restart(o.ctx))
	}
	o.await("status says what to do", func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return strings.Contains(n.Problem, "remove its raft file") })
	})
	soon(t, "status to say so with the survivor's address first", func() bool {
		s := succeeds(c.Client().At(c.Node(2).Addr, originals[0].Addr, originals[1].Addr).Status(o.ctx))(t)
		return strings.Contains(fmt.Sprint(s.Nodes), "remove its raft file")
	})
	for _, n := range originals {
		n.Kill()
		o.must(os.Remove(filepath.Join(n.Dir, "raft")))
		o.must(n.Restart(o.ctx))
	}
	o.awaitNewLine()
	o.says("recovered 4 partitions", "recover", "--yes")
	o.await("all is whole", isWhole)
	if got, err := appOf(t, c).Get(o.ctx, "0").Result(); got != "kept" {
		t.Errorf("a key reads %q, %v", got, err)
	}
}
