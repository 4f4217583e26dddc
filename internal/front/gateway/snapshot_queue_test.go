package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/known"
	"example.com/baton/internal/testing/simhost"
)

// turnQueue pushes and pops beside a slow snapshot of a long list. The popped elements are the last that it gives out.
func (w *world) turnQueue(onActive bool) (refused int, slowest time.Duration) {
	const elements, pipeline, room = 8000, 20, 4 << 20
	c := w.dial().says("SELECT 1", "+OK")
	push := "LPUSH q " + cachedPage
	for range elements / pipeline {
		c.last(slices.Repeat([]string{push}, pipeline)...)
	}
	p := w.settle().Databases[0].Partition
	i := slices.IndexFunc(w.machines, func(m *simhost.Machine) bool { return (m.Name() == p.Active) == onActive })
	w.leaveRoom(i, room)
	k, process, ended := w.nodes[i].Keeper(), w.machines[i].Process(), false
	process.Go(func() { // in the keeper's place, for a disk that takes 3 s
		s := must(k.Copies.Get(record.PartitionID(p.ID)).StartSnapshot())
		for done := false; !done; process.Sleep(6 * ms) {
			var err error
			if _, done, err = s.Next(nil); err != nil {
				w.t.Errorf("the snapshot failed: %v", err)
				break
			}
		}
		s.Close(false)
		ended = true
	})
	for !ended {
		began := w.Now()
		c.send(slices.Repeat([]string{push, "RPOP q"}, pipeline)...)
		for range 2 * pipeline {
			if reply := c.next(); reply.Kind == '-' && strings.HasPrefix(reply.Text, "OOM") {
				refused++
			} else if reply.Kind == '-' {
				w.t.Fatalf("got %s", reply)
			}
		}
		slowest = max(slowest, w.Now()-began)
		w.pass(10 * ms)
	}
	return refused, slowest
}

func TestWritesDoNotWaitForASnapshotThatFreesNothing(t *testing.T) {
	for _, onActive := range []bool{true, false} {
		t.Run(fmt.Sprint("on the active: ", onActive), func(t *testing.T) {
			if _, slowest := newWorld(t, gateway.Config{}).turnQueue(onActive); slowest > gateway.DefaultTimeout/2 {
				t.Errorf("a pipeline took %v", slowest)
			}
		})
	}
}

// journal/bugs/a-snapshot-kept-old-values-without-limit.md
func TestKnownIssueASnapshotOfALongQueueKeepsWhatIsPopped(t *testing.T) {
	refused, _ := newWorld(t, gateway.Config{}).turnQueue(true)
	known.Issue(t, refused > 0, "%d pushes got OOM", refused)
}
