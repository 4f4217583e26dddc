package across

import (
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

// A message that has failed is sent again after a pause, which grows from the first to the longest.
const retryPause, longestPause = 4 * time.Millisecond, 250 * time.Millisecond

// call sends a message to a partition's active. Its answer is Retry if the partition moves or the connection fails.
//
// A home and its lender need share no partition, and then nothing else notices a cut between their nodes. So while a
// wire is down and the map still trusts its node, messages go by way of one of the partition's replicas.
func (o *Office) call(p record.PartitionID, message []byte, answer Answerer) {
	m := o.env.Map()
	e := m.Entries[p]
	if w := o.wires[e.Active.Node]; w != nil && w.broken && m.Live(e.Active) {
		w.dial()
		for _, member := range e.Set {
			if by := o.wires[member.Node]; member.Node != o.env.Self() && m.Live(member) && (by == nil || !by.broken) {
				o.wireTo(member.Node).send(p, e.Active, append([]byte{byte(relay)}, message...), answer)
				return
			}
		}
	}
	o.callDirectly(p, message, answer)
}

func (o *Office) callDirectly(p record.PartitionID, message []byte, answer Answerer) {
	switch active := o.env.Map().Entries[p].Active; active.Node {
	case 0:
		answer(once.Retry, nil)
	case o.env.Self():
		o.Serve(p, message, answer)
	default:
		o.wireTo(active.Node).send(p, active, message, answer)
	}
}

func (o *Office) wireTo(node partmap.NodeID) *wire {
	if o.wires[node] == nil {
		o.wires[node] = newWire(o, node)
	}
	return o.wires[node]
}

// insist sends a message until it is Done, or no longer wanted.
func (o *Office) insist(p record.PartitionID, message []byte, wanted func() bool, done func()) {
	(&errand{office: o, partition: p, message: message, wanted: wanted, done: done}).send()
}

type errand struct {
	office    *Office
	partition record.PartitionID
	message   []byte
	wanted    func() bool
	done      func()

	epoch record.Epoch // the partition's, when it was last sent
	pause time.Duration
	timer *loop.Task
}

func (e *errand) send() {
	e.epoch = e.office.env.Map().Entries[e.partition].Epoch
	e.office.call(e.partition, e.message, e.take)
}

func (e *errand) take(status once.Status, _ []byte) {
	o := e.office
	if status == once.Done {
		e.done()
		return
	}
	if e.timer == nil {
		e.timer = o.worker.NewTask(e.retry)
	}
	if o.env.Map().Entries[e.partition].Epoch != e.epoch {
		e.pause = 0
		e.timer.Post()
		return
	}
	e.pause = min(max(2*e.pause, retryPause), longestPause)
	e.timer.RunBy(o.env.Host.Now().Add(e.pause))
	o.resting[e] = o.nextTag()
}

func (e *errand) retry() {
	e.timer.StopTimer()
	if delete(e.office.resting, e); e.wanted() {
		e.send()
	}
}

func (o *Office) nextTag() uint64 {
	o.lastTag++
	return o.lastTag
}

// followMap gives up on the messages whose partitions have moved, and hurries those that waited for that.
func (o *Office) followMap() {
	m := o.env.Map()
	if m == nil {
		return
	}
	for _, node := range slices.Sorted(maps.Keys(o.wires)) {
		o.wires[node].followMap(m)
	}
	for _, e := range slices.SortedFunc(maps.Keys(o.resting), func(a, b *errand) int { return int(o.resting[a] - o.resting[b]) }) {
		if m.Entries[e.partition].Epoch != e.epoch {
			e.pause = 0
			e.retry()
		}
	}
	o.clerk.reviewAll()
}
