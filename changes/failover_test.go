package changes_test

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/testing/changestest"
)

var faults = map[string]func(*changestest.Cluster){
	"handover":       func(*changestest.Cluster) {},
	"killed":         func(c *changestest.Cluster) { c.Kill(0) },
	"frozen":         func(c *changestest.Cluster) { c.Freeze(0, true) },
	"frozen+old-map": func(c *changestest.Cluster) { c.Freeze(0, true); c.KeepOldMap(1) },
}

// failOver strikes node 0, which is the only seed, and moves its partitions after a while. It
// returns the time from the move until they have all delivered a new change.
func failOver(t testing.TB, partitions int, fault func(*changestest.Cluster), detection time.Duration) time.Duration {
	const nodes = 4
	cluster := newCluster(t, nodes, partitions)
	s := follow(t, cluster, changes.Config{From: changes.Now})
	defer s.Close()
	fault(cluster)
	time.Sleep(detection)
	moved := time.Now()
	for p := 0; p < partitions; p += nodes {
		cluster.Move(p, 2+p/nodes%2)
		write(cluster, p, "after")
	}
	s.until(func() bool { return len(s.keys) == partitions/nodes })
	waited := time.Since(moved)
	for p := range s.keys {
		s.expect(p, "after")
	}
	return waited
}

func TestFailover(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			// Beyond this, the map was not what moved the streams: the connection timed out.
			if waited := failOver(t, 16, fault, 100*time.Millisecond); waited > 4*time.Second {
				t.Errorf("waited %v", waited)
			}
		})
	}
}

func TestAStreamWhoseNodeDiedEndsWithAReason(t *testing.T) {
	cluster := newCluster(t, 2, 1)
	var log bytes.Buffer
	lost := make(chan struct{})
	logger := slog.New(slog.NewTextHandler(writerFunc(func(b []byte) {
		if log.Len() == 0 {
			close(lost)
		}
		log.Write(b)
	}), nil))
	s := follow(t, cluster, changes.Config{Addrs: cluster.Addrs(), Logger: logger})
	write(cluster, 0, "before")
	s.expect(0, "before")
	cluster.Kill(0)
	<-lost // so the map finds the stream with no connection
	cluster.Move(0, 1)
	write(cluster, 0, "after")
	s.expect(0, "before", "after")
	if n := s.count(changes.KindEnd, changes.EpochChanged); n != 1 {
		t.Errorf("it was told of %d ends", n)
	}
}

type writerFunc func([]byte)

func (f writerFunc) Write(b []byte) (int, error) { f(b); return len(b), nil }

func BenchmarkFailover(b *testing.B) {
	for name, fault := range faults {
		b.Run(name, func(b *testing.B) {
			var waits []time.Duration
			for b.Loop() {
				waits = append(waits, failOver(b, 1024, fault, 200*time.Millisecond+rand.N(100*time.Millisecond)))
			}
			slices.Sort(waits)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "max-ms")
		})
	}
}

func TestSilenceAloneMovesNothing(t *testing.T) {
	cluster := newCluster(t, 2, 2)
	s := follow(t, cluster, changes.Config{From: changes.Now})
	cluster.Freeze(0, true)
	for ctx := patient(t); cluster.Calls("CLUSTER") < 5 && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	cluster.Freeze(0, false)
	write(cluster, 0, "a")
	s.expect(0, "a")
	if maps, opens := cluster.Calls("CLUSTER"), cluster.Calls("CHANGES.OPEN"); maps < 5 || opens != 2 {
		t.Errorf("%d map reads and %d opens", maps, opens)
	}
}

func TestSlowNodesWhoseMapsDisagreeDoNotPassAStreamBackAndForth(t *testing.T) {
	cluster := newCluster(t, 2, 2)
	s := follow(t, cluster, changes.Config{From: changes.Now, Partitions: []int{0}})
	cluster.KeepOldMap(0)
	cluster.DelayOpens(0, 200*time.Millisecond)
	cluster.DelayOpens(1, 200*time.Millisecond)
	cluster.Move(0, 1)
	write(cluster, 0, "after")
	s.expect(0, "after")
	if opens := cluster.Calls("CHANGES.OPEN"); opens > 8 {
		t.Errorf("the stream was opened %d times", opens)
	}
}

func TestEveryChangeOnceUnderChurn(t *testing.T) {
	const nodes, partitions, each = 3, 8, 400
	cluster := newCluster(t, nodes, partitions)
	s := follow(t, cluster, changes.Config{})
	var want []string
	for i := range each {
		want = append(want, strconv.Itoa(i))
	}
	go func() {
		random := rand.New(rand.NewPCG(1, 2))
		for _, key := range want {
			for p := range partitions {
				write(cluster, p, key)
			}
			switch node := random.IntN(nodes); random.IntN(20) {
			case 0:
				cluster.Disconnect(node)
			case 1:
				cluster.Freeze(node, true)
				time.AfterFunc(150*time.Millisecond, func() { cluster.Freeze(node, false) })
			case 2, 3, 4, 5, 6, 7:
				cluster.Move(random.IntN(partitions), node)
			}
			time.Sleep(5 * time.Millisecond)
		}
	}()
	for p := range partitions {
		s.expect(p, want...)
	}
}

func TestOnlyWhatHasChangedIsFetched(t *testing.T) {
	const partitions = 256
	cluster := newCluster(t, 4, partitions)
	s := follow(t, cluster, changes.Config{From: changes.Now})
	cluster.Freeze(0, true)
	for p := 0; p < 40; p += 4 {
		cluster.Move(p, 1)
		write(cluster, p, "after")
		s.expect(p, "after")
	}
	// On a slow machine the trouble may last long enough for the whole map to be read again.
	if sent := cluster.ActivesSent(); sent >= 5*partitions {
		t.Errorf("ten moves cost %d entries of the map", sent)
	}
}

func TestALoneStreamFindsALiveNodeAmongManyFrozenNeighbours(t *testing.T) {
	const nodes = 32
	cluster := newCluster(t, nodes, nodes)
	s := follow(t, cluster, changes.Config{From: changes.Now, Partitions: []int{0}})
	for node := range nodes / 2 {
		cluster.Freeze(node, true)
	}
	cluster.Move(0, nodes-1)
	write(cluster, 0, "after")
	s.expect(0, "after")
}

func TestAStreamLeavesANodeThatStillAnswersAsSoonAsTheMapDoes(t *testing.T) {
	cluster := newCluster(t, 2, 2)
	s := follow(t, cluster, changes.Config{From: changes.Now})
	cluster.KeepOldMap(0) // cut off: it goes on answering, and never ends the stream
	cluster.Move(0, 1)
	write(cluster, 0, "after")
	s.expect(0, "after")
	if ends := s.count(changes.KindEnd, changes.EpochChanged); ends != 1 {
		t.Errorf("the stream ended %d times", ends)
	}
}

func TestANewActiveThatIsBehindDoesNotSendAStreamBackToTheFrozenOne(t *testing.T) {
	cluster := newCluster(t, 2, 2)
	s := follow(t, cluster, changes.Config{From: changes.Now})
	cluster.Freeze(0, true)
	cluster.Misdirect(1, 0, 3)
	cluster.Move(0, 1)
	write(cluster, 0, "after")
	s.expect(0, "after")
	cluster.Freeze(0, false)
	write(cluster, 1, "later")
	s.expect(1, "later")
	if opens := cluster.Calls("CHANGES.OPEN"); opens != 2+3+1 {
		t.Errorf("%d opens", opens)
	}
}

func TestAnAddressThatIsNotTheClustersMisleadsNobody(t *testing.T) {
	cluster, other := newCluster(t, 2, 2), newCluster(t, 1, 2)
	locked := changestest.New(t, changestest.Options{Nodes: 1, Partitions: 2, Password: "another"})
	for range 10 {
		other.Move(0, 0) // so that its map seems the newer
	}
	other.Freeze(0, true)
	s := follow(t, cluster, changes.Config{Addrs: slices.Concat(cluster.Addrs(), other.Addrs(), locked.Addrs())})
	other.Freeze(0, false)
	cluster.Freeze(0, true) // trouble, in which every address is tried
	for ctx := patient(t); (locked.Calls("CHANGES.INFO") < 3 || other.Calls("CHANGES.INFO") < 3) && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	cluster.Freeze(0, false)
	write(cluster, 0, "a")
	s.expect(0, "a")
}

func TestAClusterThatIsCreatedAnewEndsTheConsumerWhereverItsPartitionGoes(t *testing.T) {
	cluster := newCluster(t, 2, 2)
	s := follow(t, cluster, changes.Config{From: changes.Now, Partitions: []int{0}})
	if err := s.poll(patient(t)); err != nil { // its start
		t.Fatal(err)
	}
	cluster.Misdirect(0, 1, 1<<30)
	cluster.Replace()
	if _, err := s.Poll(patient(t)); !errors.As(err, new(*changes.WrongHistoryError)) {
		t.Errorf("got %v", err)
	}
}
