package check

import (
	"slices"
	"strings"
)

// A gateway refuses a command at once if its partition has been out for a whole timeout, and others have timed out there.
// Such a refusal must have both causes in the record.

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
	o := &k.gateways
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

// sweptBy returns the partitions of a sweep or a flush.
func (k *checker) sweptBy(c *call) (all []int) {
	if one := k.sweptDatabase(c); one != nil {
		return one
	}
	for p := range k.count + int(count(flushes(c)))*(Databases-1) {
		all = append(all, p)
	}
	return all
}

// leastWait is what a call's client sees of a whole timeout. The gateway's clock may run fast.
func (k *checker) leastWait(c *call) int64 {
	return int64(float64(k.gateways.timeouts[c.Node]+blocksFor(c))*(1-k.ClockDrift)) * 9 / 10
}

// metKnownOutage reports whether a call may have been refused at once. One of its partitions must have been in an outage
// for a timeout, in which another call of its gateway timed out there.
func (k *checker) metKnownOutage(c *call) bool {
	reply, _ := c.Reply.(Error)
	if !c.FollowsSilence || !strings.HasPrefix(reply.Text, "UNAVAILABLE The partition did not answer") {
		return false
	}
	return slices.ContainsFunc(c.Needs, func(p int) bool {
		return slices.ContainsFunc(k.outagesFor(c, []int{p}), func(out span) bool {
			return out.meets(c.span()) && out.from+k.leastWait(c)-blocksFor(c) <= c.got &&
				slices.ContainsFunc(k.gateways.timedOut[route{c.Node, p}], func(wait span) bool { return out.from <= wait.to && wait.to <= c.got+tripTime })
		})
	})
}
