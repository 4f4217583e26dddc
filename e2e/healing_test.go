package e2e_test

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/drill"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestLosingAZoneLosesNothing(t *testing.T) {
	o := smallDrill(6)
	o.Zones = 3
	runDrill(t, o, drill.LoseZone)
}

func TestLosingTwoOfSixNodesHealsByItself(t *testing.T) {
	runDrill(t, smallDrill(6, "--rebuild-after", "2s"), drill.LoseTwo)
}

func TestTheLargeSideOfASplitGoesOn(t *testing.T) {
	o := smallDrill(7)
	o.Wired = true
	runDrill(t, o, drill.Split)
}

func TestADeadNodesCopiesAreRebuilt(t *testing.T) {
	runDrill(t, smallDrill(4, "--rebuild-after", "2s"), drill.Rebuild(32<<20, time.Minute))
}

// Each bad disk is refilled, and is then the active of every partition that it holds, so that
// the read-back and the consumer get their answers from it.
func TestABadDiskIsRefilled(t *testing.T) {
	image := filepath.Join(t.TempDir(), "image")
	for name, spoil := range map[string]func(*testcluster.Node) error{
		"empty": (*testcluster.Node).Wipe,
		"old":   func(n *testcluster.Node) error { return testcluster.RestoreImage(n, image) },
		"corrupt": func(n *testcluster.Node) error {
			return testcluster.Garble(n.Dir, rand.New(rand.NewPCG(1, 1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			rehearse(t, smallDrill(3), func(r rehearsal) {
				ctx, n := t.Context(), r.Node(0)
				restart := func(meanwhile func(*testcluster.Node) error) {
					defer r.Fault(name, n)()
					n.Kill()
					noError(t, errors.Join(meanwhile(n), n.Restart(ctx), r.WaitSettled(ctx)))
				}
				noError(t, r.Timely(ctx, func() error {
					if name == "old" {
						restart(func(n *testcluster.Node) error { return testcluster.SaveImage(n.Dir, image) })
					}
					return r.KeepsPlaces(ctx, 8<<20, func() error {
						restart(spoil)
						r.moveAll(n.Name)
						return r.WaitSettled(ctx)
					})
				}))
			})
		})
	}
}

func TestRecoverSaysWhatMayBeLostAndAsks(t *testing.T) {
	rehearse(t, smallDrill(7), func(r rehearsal) {
		ctx := t.Context()
		app := redis.NewClusterClient(&redis.ClusterOptions{Addrs: r.Addrs()})
		defer app.Close()
		for i := range 500 {
			noError(t, app.Set(ctx, strconv.Itoa(i), i, 0).Err())
		}
		r.says("no partition needs recovering", "recover")

		before := r.status()
		gone := before.Partitions[0].Plan
		orphaned := func(p int) bool {
			return !slices.ContainsFunc(before.Partitions[p].Plan, func(name string) bool { return !slices.Contains(gone, name) })
		}
		testcluster.KillAtOnce(r.Named(gone[0]), r.Named(gone[1]), r.Named(gone[2]))
		onlyOrphansWait := func(s *admin.Status) bool {
			return !slices.ContainsFunc(s.Partitions, func(p admin.Partition) bool {
				return p.Serving == orphaned(p.ID) || !p.Serving && !strings.Contains(p.Problem, "baton recover")
			})
		}
		noError(t, r.Wait(ctx, onlyOrphansWait))
		r.says(`(?s)NOT HEALTHY.*no member is left: waiting for n\d, n\d(, n\d)? to come back`, "status")
		r.refuses("bring it back, or run baton recover", "remove", r.status().Partitions[0].Active)
		r.says(`(?s)LATER ONES MAY BE ON.*gives up any later change`, "recover", "--dry-run")
		r.refuses("not confirmed", "recover")
		if !onlyOrphansWait(r.status()) {
			t.Fatal("partitions were recovered without a yes")
		}

		cmd := r.Command(ctx, "recover")
		cmd.Stdin = strings.NewReader("yes\n")
		if out := succeeds(cmd.Output())(t); !strings.Contains(string(out), "recovered ") {
			t.Fatalf("baton recover printed %s", out)
		}
		for _, name := range gone { // what they hold has left history
			noError(t, r.Named(name).Restart(ctx))
		}
		noError(t, r.WaitSettled(ctx))
		for i := range 500 {
			key := strconv.Itoa(i)
			got, err := app.Get(ctx, key).Result()
			if lost := orphaned(wire.PartitionOf(before, key).ID); lost && !errors.Is(err, redis.Nil) || !lost && got != key {
				t.Fatalf("key %s, lost: %t, reads %q, %v", key, lost, got, err)
			}
		}
	})
}
