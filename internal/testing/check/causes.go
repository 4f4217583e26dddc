package check

import (
	"slices"
	"strings"
	"time"
)

// P8 leaves UNKNOWN for four causes: an outage longer than the timeout, an id lost to a restore or a recovery, a reply
// that history-age has removed, and a write across slots that ran in part. The last needs an outage too, for its other part.
//
// An outage takes a fault. And it was too short if each of the call's partitions took another write while the call waited.

// errIDLost starts the error that blames a restore or a recovery.
const errIDLost = "UNKNOWN The cluster has been restored or recovered"

func lostItsID(c *call) bool {
	reply, _ := c.Reply.(Error)
	return strings.HasPrefix(reply.Text, errIDLost)
}

// idleIDTime is how long a gateway keeps an id that it does not use, and so how late it may find that one was lost.
const idleIDTime = int64(5 * time.Minute)

// inquest is what the record says of a call that a gateway answered UNKNOWN.
type inquest struct {
	*call
	timeout int64
	needs   []int // partitions
	// served has, by partition, the last write that was both sent and saved well within the call's wait.
	served map[int]*call
	// tied has the partitions in which a crossing, flush or message was stuck meanwhile, be it this call or another.
	// Those need more than their partitions' actives, and other writes may have to wait behind them.
	tied map[int]bool
}

// openInquests is given all calls and messages that were answered UNKNOWN.
func (k *checker) openInquests(calls []*call) {
	for _, c := range calls {
		if timeout, relayed := k.gateways.timeouts[c.Node]; relayed && k.report.Timed {
			k.gateways.inquests = append(k.gateways.inquests, &inquest{call: k.timed(c), timeout: timeout, served: map[int]*call{}, tied: map[int]bool{}})
		}
	}
}

// testify is given every call, with each partition that it needs.
func (k *checker) testify(c *call, partition int) {
	saved := c.Answered() && slices.Contains([]string{"INCR", "APPEND", "HSET", "LPUSH", "RPUSH", "SADD", "ZADD", "XADD"}, c.args()[0])
	ties := c.Crosses || c.Run != 0 || c.Kind == KindPublish || flushes(c)
	for _, q := range k.gateways.inquests {
		if q.Serial == c.Serial {
			q.needs = append(q.needs, partition)
		}
		if ties && c.sent <= q.got && q.sent-q.timeout <= c.got && (!c.Answered() || c.Got-c.Sent > q.timeout/2) {
			q.tied[partition] = true
		}
		within := max(q.sent, q.got-q.timeout) <= c.sent && c.got <= q.got-q.timeout/4 && !q.Idle
		if last := q.served[partition]; saved && within && (last == nil || last.sent < c.sent) {
			q.served[partition] = c
		}
	}
}

// partitionsOfMessage goes by its channel and its receipts.
func (k *checker) partitionsOfMessage(c *call) (all []int) {
	for _, arg := range slices.Concat(c.Commands...) {
		if c.Kind == KindPublish && (arg == c.Note || strings.HasPrefix(arg, "receipts{")) {
			all = append(all, PartitionOf(Tag(arg), k.count))
		}
	}
	return all
}

func (k *checker) checkCauses() {
	for _, q := range k.gateways.inquests {
		k.report.Unknown++
		if why := k.lacksCause(q); why != "" {
			evidence := []*call{q.call}
			for _, p := range q.needs {
				evidence = append(evidence, q.served[p])
			}
			k.violate(RuleCause, "a gateway answered UNKNOWN, though %s", why).by(evidence...)
		}
	}
}

func (k *checker) lacksCause(q *inquest) string {
	switch text := q.Reply.(Error).Text; {
	case k.outlastedItsReply(q.call):
		return ""
	case lostItsID(q.call) && slices.ContainsFunc(q.needs, func(p int) bool { return k.lossesOf(p).within(span{q.sent - idleIDTime, q.got}) != nil }):
		return ""
	case lostItsID(q.call):
		return "its partitions had no restore or recovery"
	case text == errForgotten:
		return "its reply was not that old"
	case k.needsNoOutage(q.call):
		return ""
	case !slices.ContainsFunc(q.needs, func(p int) bool { return k.mayHaveBeenOut(q, p) }):
		return "each of its partitions took other writes meanwhile"
	}
	return ""
}

// mayHaveBeenOut reports whether a call can have lacked a partition for its whole wait. If that served another call, it
// takes a later fault, or one that parts only a gateway from it. For one that is tied, any fault can do that.
func (k *checker) mayHaveBeenOut(q *inquest, partition int) bool {
	served := q.served[partition]
	if served == nil || q.tied[partition] && k.heldMessages(q, partition) {
		return true
	}
	struck := route{q.Node, partition}
	if q.tied[partition] {
		struck.partition = ofCluster
	}
	return slices.ContainsFunc(k.faultsOn(struck), func(f *call) bool {
		parts := (q.tied[partition] || len(f.Nodes) == 0 || slices.Contains(f.Nodes, q.Node)) && served.sent-relinkTime <= f.got
		return f.sent <= q.got && (served.sent <= f.sent || parts)
	})
}

// holdTime is how long a node that has restarted may hold messages, and what is behind them, while it takes other writes.
const holdTime = int64(800 * time.Millisecond)

// heldMessages reports that the wait for a recovery, and then that hold, took as much of a call's time as an outage must.
func (k *checker) heldMessages(q *inquest, partition int) bool {
	return slices.ContainsFunc(k.gateways.returns, func(r *call) bool {
		return slices.Contains(r.Partitions, partition) && r.sent <= q.got && q.got-q.timeout/4 <= r.got+holdTime
	})
}
