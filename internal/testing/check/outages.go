package check

import (
	"slices"
	"strings"
)

// A gateway refuses a command at once if its partition has been out for a whole timeout, and others have timed out there.
// Such a refusal must have both causes in the record.

// outages is what the record says of those.
type outages struct {
	timedOut map[string][]int64   // by gateway: when a call was given up after its whole timeout
	servedAt map[servedKey][]trip // the latest calls that were answered there
}

type trip struct{ sent, got int64 }

type servedKey struct {
	conn      connID
	partition int
}

// noteSilence is given a call's partitions. It finds whether one has served its connection nothing for a timeout. A reply
// that came after the call was sent may also have come after its refusal.
func (k *checker) noteSilence(c *call, partitions []int) {
	if !c.Relayed {
		return
	}
	o := &k.gateways.outages
	c.FollowsSilence = slices.ContainsFunc(partitions, func(p int) bool {
		return !slices.ContainsFunc(o.servedAt[servedKey{c.conn, p}], func(t trip) bool { return t.got <= c.Sent && c.Got-t.sent < k.leastWait(c) })
	})
	if c.Fate == answered && len(partitions) == 1 && !c.Crosses && c.Run == 0 { // so its gateway has heard from the partition itself
		key := servedKey{c.conn, partitions[0]}
		trips := o.servedAt[key]
		for len(trips) > 1 && trips[1].got <= c.Sent {
			trips = trips[1:]
		}
		o.servedAt[key] = append(trips, trip{c.Sent, c.Got})
	}
}

// sweptDatabase returns the one partition of a sweep whose pattern is of a database above 0, or else none.
func (k *checker) sweptDatabase(c *call) []int {
	for _, arg := range c.args() {
		if tag := Tag(arg); DatabaseOf(tag) != 0 {
			return []int{PartitionOf(tag, k.count)}
		}
	}
	return nil
}

// noteTimeout is given every call through a gateway.
func (k *checker) noteTimeout(c *call) {
	if code := Code(c.Reply); (code == "UNAVAILABLE" || code == "UNKNOWN") && c.Got-c.Turn.Began >= k.leastWait(c) {
		k.gateways.timedOut[c.Node] = append(k.gateways.timedOut[c.Node], c.got-2*c.Margin)
	}
}

// leastWait is what a call's client sees of a whole timeout. The gateway's clock may run fast.
func (k *checker) leastWait(c *call) int64 {
	return int64(float64(k.gateways.timeouts[c.Node]+blocksFor(c))*(1-k.ClockDrift)) * 9 / 10
}

// metKnownOutage reports whether a call may have been refused at once. The timeout that it follows must be since the last calm.
func (k *checker) metKnownOutage(c *call) bool {
	reply, _ := c.Reply.(Error)
	if !c.FollowsSilence || !strings.HasPrefix(reply.Text, "UNAVAILABLE The partition did not answer") {
		return false
	}
	since := int64(-forever)
	for _, calm := range k.gateways.calms {
		if calm.sent <= c.sent {
			since = max(since, calm.sent)
		}
	}
	return slices.ContainsFunc(k.gateways.timedOut[c.Node], func(at int64) bool { return since <= at && at <= c.got+tripTime })
}
