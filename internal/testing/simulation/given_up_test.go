package simulation

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// Two nodes go back to disks from before the databases were used, and recover runs without the third.
func TestKeysThatARecoveryGaveUpDoNotComeBack(t *testing.T) {
	const databases = 6
	for name, tc := range map[string]struct {
		leave     func(*server) (comeBack func())
		usedAfter time.Duration // its return
	}{
		"restarted":              {restartedLater, 5 * time.Second},
		"restarted, used sooner": {restartedLater, 0},
		"paused":                 {pausedUntilLater, 5 * time.Second},
		"paused, used sooner":    {pausedUntilLater, 0},
	} {
		underSeeds(t, name, 2, func(t *testing.T, r *run) {
			shape := shape{Init: admin.Init{Nodes: 3, Partitions: 2, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 1}
			err := runCluster(r, shape, func(c *cluster) error {
				inEach := func(command, want string) {
					for database := 1; database <= databases; database++ {
						p := c.latest.PartitionOfDatabase(database)
						for tries := 0; c.latest.Entries[p].Epoch == 0 && tries < 100; tries++ {
							c.operate(admin.Request{Op: admin.OpDatabase, Database: database})
							c.expect(c.pass(20 * ms))
						}
					}
					c.expect(c.settle())
					for database := 1; database <= databases; database++ {
						active := c.serverOf(c.latest.Entries[c.latest.PartitionOfDatabase(database)].Active.Node)
						c.call(active).send(fmt.Sprint("SELECT ", database), command).expect("+OK", want)
					}
				}
				c.held = true
				c.expect(c.settle())
				old, third := c.servers[:2], c.servers[2]
				for _, s := range old {
					s.images = append(s.images[:0], s.Disk().Clone())
				}
				inEach("SET seat ann", "+OK")

				c.beginRescue()
				clear(c.treasure)
				third.endAbsence = tc.leave(third)
				for _, s := range old {
					cutPower(c, s)
					s.Disk().Restore(s.images[0])
				}
				c.heal()
				operating := true
				c.every(time.Second, func() bool {
					c.runRecover(&operating)
					return operating
				})
				c.expect(c.await("the recovery", settleTime, func() bool { return c.latest.Line != 0 && c.rescued() }))
				operating = false
				c.endDisaster()

				third.comeBack()
				c.expect(c.await("the third node", settleTime, func() bool { return !c.latest.NodeNamed(third.Name()).Down }))
				c.expect(c.pass(tc.usedAfter))
				inEach("EXISTS seat", ":0")
				for database := 1; database <= databases; database++ {
					c.expect(c.awaitOrphan("the database to be set aside", third, int(c.latest.PartitionOfDatabase(database)), 1))
				}
				return c.settle()
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func restartedLater(s *server) (comeBack func()) {
	comeBack = s.ail("away")
	s.end(false)
	return comeBack
}

func pausedUntilLater(s *server) (comeBack func()) {
	end, process := s.ail("away"), s.Process()
	process.Pause()
	return func() {
		process.Resume()
		end()
	}
}
