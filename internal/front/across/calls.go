package across

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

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

	rest  rest
	timer *loop.Task
}

func (e *errand) send() {
	o := e.office
	epoch := o.env.Map().Entries[e.partition].Epoch
	o.call(e.partition, e.message, func(status once.Status, _ []byte) {
		if status == once.Done {
			e.done()
			return
		}
		if e.timer == nil {
			e.timer = o.worker.NewTask(e.retry)
		}
		e.rest.begin(e.partition, epoch, o.env.Host.Now())
		e.timer.Post()
	})
}

func (e *errand) retry() {
	if e.rest.until != 0 && e.office.rested(&e.rest, e.timer) && e.wanted() {
		e.timer.StopTimer()
		e.send()
	}
}

// rest is the pause after a message has failed. It doubles each time, but ends at once if the partition has a new epoch.
type rest struct {
	partition record.PartitionID
	epoch     record.Epoch // in which the message was sent
	until     host.Instant // 0 once it has ended
	pause     time.Duration
}

func (r *rest) begin(p record.PartitionID, epoch record.Epoch, now host.Instant) {
	const first, longest = time.Millisecond, 128 * time.Millisecond
	if r.partition != p || r.epoch != epoch {
		r.pause = 0
	}
	pause := min(max(2*r.pause, first), longest)
	*r = rest{p, epoch, now.Add(pause), pause}
}

// rested reports whether a rest has ended. If not, the task runs when it may have.
func (o *Office) rested(r *rest, task *loop.Task) bool {
	if r.until != 0 && o.env.Host.Now() < r.until && o.env.Map().Entries[r.partition].Epoch == r.epoch {
		o.resting[task] = o.nextTag()
		task.RunBy(r.until)
		return false
	}
	r.until = 0
	delete(o.resting, task)
	return true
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
	for _, task := range slices.SortedFunc(maps.Keys(o.resting), func(a, b *loop.Task) int { return cmp.Compare(o.resting[a], o.resting[b]) }) {
		task.Post()
	}
	clear(o.resting)
	o.clerk.reviewAll()
}
