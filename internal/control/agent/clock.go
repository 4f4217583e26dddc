package agent

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

const (
	// The clock is corrected by at most one part in slewRatio of the time that passes.
	slewRatio = 100
	// stepTime is how long a standby's nodes get to step to a new skew, before they heed each other's clocks again.
	stepTime = 5 * time.Second
	// inStep is how far it may be from its peers' clocks before it takes their time, if it can.
	inStep = 10 * time.Millisecond
	// mostAsked is how many nodes must be without a time, in a large cluster, before it is taken to have stopped.
	mostAsked = 9
	// mostHeard is how many wall clocks of a large cluster the controller takes the median of, to correct the skew.
	mostHeard = 31
)

// Clock is the cluster's steady clock, by which deadlines and records are kept.
//
// It follows no jump of a wall clock, or one that is wrong would free every held seat. It starts from the median of the
// peers' steady clocks, advances with the host's, and only slews towards the median of their wall clocks.
//
// The nodes' steady clocks must stay together, or a partition's time would jump when it moves. A node that was paused or
// cut off has missed their slewing. It has lost its actives too, so it can simply take their time. For one that has
// kept them through a pause, see standstill.go.
//
// Slewing would take days to follow wall clocks that were put right by an hour. So when most of them agree
// on a time that is further off than Timing.ClockStep, the clock runs on as it was, and the controller puts
// the difference in the map, as its SkewMs. Lifetimes are counted on the steady clock, and so hold. Times
// of day, such as those of EXPIREAT and TIME, are converted on their way in and out.
//
// After a stop of the whole cluster the clock counts on from the times that the nodes saved (saved_clock.go). If the
// wall clocks were set back meanwhile, the skew first grows to fit.
//
// A standby's clock must stay near its primary's. So there a change of the skew moves the clock, if that does not fit it.
type Clock struct {
	offset atomic.Int64 // from an Instant to Unix nanoseconds; 0 until it is set
	margin atomic.Int64
	seenAt [anyUse]host.Instant // when each use was last seen
	waited host.Instant

	skewMs     int64 // the map's, when last seen
	stepsUntil host.Instant
}

// uses are the offset's last bits, which say what the time has been used for since that last changed. They share a
// word so that no use slips in between looking at them and changing it.
type uses int64

const (
	givingLives     uses = 1 << iota // which have the margin
	movingDeadlines                  // between partitions, with no margin
	anyUse          = givingLives | movingDeadlines
)

// UseMs is NowMs for a caller that may give deadlines by it, or even move some to another partition's time.
func (c *Clock) UseMs(now host.Instant, moves bool) int64 {
	offset, use := c.offset.Load(), givingLives
	if offset == 0 {
		return 0
	}
	if moves {
		use = movingDeadlines
	}
	if uses(offset)&use == 0 {
		offset = c.offset.Or(int64(use))
	}
	return (int64(now) + offset) / int64(time.Millisecond)
}

// Margin is what to add to a life that starts now, since the clock may yet jump by that much (standstill.go).
func (c *Clock) Margin() time.Duration { return time.Duration(c.margin.Load()) }

func (c *Clock) setMargin(margin time.Duration) { c.margin.Store(int64(max(margin, 0))) }

func (c *Clock) add(by time.Duration, now host.Instant) { c.addUnless(0, now, by, now) }

// addUnless does nothing if the time may have had one of some uses since a moment.
func (c *Clock) addUnless(barred uses, since host.Instant, by time.Duration, now host.Instant) (added bool) {
	for !added {
		old := c.offset.Load()
		for _, use := range [...]uses{givingLives, movingDeadlines} {
			if uses(old)&use != 0 {
				c.seenAt[use] = now
			}
			if barred&use != 0 && c.seenAt[use] >= since {
				return false
			}
		}
		added = c.offset.CompareAndSwap(old, (old+int64(by))&^int64(anyUse))
	}
	return true
}

// NowMs returns Unix milliseconds plus the map's skew, or 0 if the clock is not set yet.
func (c *Clock) NowMs(now host.Instant) int64 { return c.NowUs(now) / 1000 }

// NowUs is NowMs in microseconds.
func (c *Clock) NowUs(now host.Instant) int64 {
	offset := c.offset.Load()
	if offset == 0 {
		return 0
	}
	return (int64(now) + offset) / int64(time.Microsecond)
}

// readings is what this node and its peers say the time is, each as an offset from this node's Instants.
type readings struct {
	walls   []time.Duration
	clocks  []time.Duration  // the peers' steady ones, where they are set
	running []partmap.NodeID // those peers
	latest  []time.Duration  // the same, if their heartbeats took as long as they can have

	// These are from the nodes whose steady clocks are not set.
	resuming []partmap.NodeID
	resumed  []resumption
	loggedMs int64         // the newest time that any has in a log
	passed   time.Duration // a time that has surely passed, by that and their clock files
}

func offsetOf(ms int64, at host.Instant) time.Duration {
	return millis(ms) - time.Duration(at)
}

func (a *Agent) readClocks(now host.Instant) readings {
	r := readings{walls: []time.Duration{time.Duration(a.host.Wall().UnixNano() - int64(now))}}
	var saved []time.Duration
	resume := func(id partmap.NodeID, offset time.Duration, last *lastRun, at host.Instant) {
		r.resuming, r.resumed = append(r.resuming, id), append(r.resumed, resumption{offset, r.walls[len(r.walls)-1], last})
		if last != nil {
			saved = append(saved, offsetOf(last.ClockMs+last.UpMs, at))
		}
	}
	resume(a.self.Node, r.walls[0]+millis(a.resumedAheadMs()), a.lastRun(now), now)
	r.loggedMs = max(a.loggedMs, a.view().RestoredMs)
	for _, p := range a.order {
		if p.lastAt == 0 || now.Sub(p.lastAt) > a.Timing.Silence || now.Sub(p.last.Echo) > a.Timing.Silence || p.last.EchoBoot != a.self.Boot {
			continue // without a recent echo, the heartbeat may have been lying in a buffer, and its time be old
		}
		if r.walls = append(r.walls, offsetOf(p.last.WallMs, p.lastAt)); p.last.ClockMs != 0 {
			r.running, r.clocks = append(r.running, p.id), append(r.clocks, offsetOf(p.last.ClockMs, p.lastAt))
			r.latest = append(r.latest, offsetOf(p.last.ClockMs+1, p.lastAt)+p.lastTrip)
		} else {
			resume(p.id, offsetOf(p.last.ResumedMs, p.lastAt), p.lastRun, p.lastAt)
		}
		r.loggedMs = max(r.loggedMs, p.last.LoggedMs)
	}
	r.passed = offsetOf(r.loggedMs, now)
	if len(saved) > 0 {
		r.passed = max(r.passed, median(saved))
	}
	return r
}

// start returns where the clock starts, if no node has it running.
//
// One node's answer is a day late if its wall clock was a day behind before the stop, and another's if its own is a day
// ahead since. They would then outvote a third. So the medians of the wall clocks and of their saved distances also
// count apart, and overrule so much of the answers.
func (r *readings) start(wall time.Duration, skewMs int64, step time.Duration) (start, overruled time.Duration) {
	var offsets, distances []time.Duration
	for _, resumed := range r.resumed {
		offsets = append(offsets, resumed.believed(wall+millis(skewMs), skewMs, r.loggedMs))
		distances = append(distances, resumed.offset-resumed.wall)
	}
	slices.Sort(distances)
	start = max(medianAfter(offsets, r.passed, step), r.passed)
	if apart := max(wall+distances[len(distances)/2], r.passed); start-apart > step {
		return apart, start - apart
	}
	return start, 0
}

// agreed reports whether most of the wall clocks are within step of their median.
func (r *readings) agreed(step time.Duration) bool { return 2*r.near(step) > len(r.walls) }

// near counts those that are.
func (r *readings) near(step time.Duration) (near int) {
	wall := median(r.walls)
	for _, w := range r.walls {
		if (w - wall).Abs() <= step {
			near++
		}
	}
	return near
}

// medianAfter returns the median of some clocks. If they are split in half, and the earlier half shows a time that is known
// to have passed, that half has been set back, and it returns the other.
func medianAfter(offsets []time.Duration, passed, step time.Duration) time.Duration {
	earlier := median(offsets)
	if later := offsets[len(offsets)/2]; passed-earlier > step && passed-later <= step {
		return later
	}
	return earlier
}

// behind returns how far a clock is surely behind most of the nodes' steady clocks. It is negative if that is ahead.
func (r *readings) behind(own time.Duration) time.Duration {
	if by := median(append(slices.Clone(r.clocks), own)) - own; by > 0 {
		return by
	}
	latest := slices.Sorted(slices.Values(append(r.latest, own)))
	return min(latest[len(latest)/2]-own, 0)
}

// keepInStep makes the clock follow the peers', and returns what it added. Nothing is added while keys expire by it.
func (a *Agent) keepInStep(behind time.Duration, now host.Instant) time.Duration {
	if behind.Abs() <= inStep || a.leadsOwn(a.self) {
		return 0
	}
	a.Clock.add(behind, now)
	a.Clock.setMargin(0)
	a.forgetPauses(now)
	return behind
}

// setClock sets or slews the clock. As the controller, it also keeps the map's skew right.
func (a *Agent) setClock(now host.Instant) {
	r, m, step := a.readClocks(now), a.view(), a.Timing.ClockStep
	offset, skew := time.Duration(a.Clock.offset.Load()), millis(m.SkewMs)
	enough := len(r.walls) >= min(3, len(m.Nodes)) // for a median to outvote one wrong clock
	wall := medianAfter(r.walls, cmp.Or(offset, r.passed)-skew, step)
	if c := a.Clock; m.SkewMs != c.skewMs {
		if c.skewMs = m.SkewMs; offset != 0 {
			c.stepsUntil = now.Add(stepTime)
		}
	}
	// Strangers' clocks serve only to correct the skew. They would not follow a controller that slewed by them.
	needsStrangers := a.driver.leads() && a.livePeers() < min(2, len(m.Nodes)-1)
	if needsStrangers && offset != 0 && !enough {
		a.watchOthers(2, now)
	}
	switch {
	case now < a.Clock.stepsUntil && m.Reign.Mirrors():
		if by := wall + skew - offset; by.Abs() > step && r.agreed(step) {
			a.Clock.add(by, now)
			a.forgetPauses(now)
		}
	case offset != 0 && (enough || len(m.Nodes) == 3 && len(r.walls) == 2 && r.agreed(step)): // whatever the third shows
		if most := a.period / slewRatio; enough && !needsStrangers { // two would leave the third behind, which cannot follow just one of them
			offset += a.keepInStep(r.behind(offset), now)
			a.Clock.add(min(max(wall+skew-offset, -most), most), now)
		}
		if found := median(append(r.clocks, offset)) - wall; (found-skew).Abs() > step && r.agreed(step) {
			if found.Abs() <= step/10 { // the wall clocks are back where they were
				found = 0
			}
			if all := min(nodesUp(m), mostHeard); 2*r.near(step) > all {
				a.correctSkew(found)
			} else if a.driver.leads() { // the few that it hears may be the wrong ones
				a.watchOthers(all-1, now)
			}
		}
	case offset != 0 || !m.LaidOut():
	case len(r.clocks) > 0:
		a.startClock(median(r.clocks), 0, r.running, now)
	case !a.mayStartClock(&r, enough, now):
		a.askForTime(enough, now)
	default:
		if start, overruled := r.start(wall, m.SkewMs, step); start-(wall+skew) > step {
			a.correctSkew(start - wall)
			a.askForTime(enough, now) // a controller that has the time will correct nothing
		} else {
			a.startClock(start, overruled, r.resuming, now)
		}
	}
}

func (a *Agent) correctSkew(skew time.Duration) {
	if a.driver.leads() {
		a.driver.controller.CorrectSkew(a.view().SkewMs, skew.Milliseconds())
	}
}

// mayStartClock reports whether the clock may start from these wall clocks.
func (a *Agent) mayStartClock(r *readings, enough bool, now host.Instant) bool {
	c, m := a.Clock, a.view()
	// The wait starts only once the map names this run of the node, since only that map is sure to have the latest
	// skew. Until then the node serves nothing anyway.
	if c.waited == 0 || !m.Live(a.self) {
		c.waited = now
	}
	waited := now.Sub(c.waited)
	// Of two that differ, either may be the wrong one. While a third node is up, it may have started by a better median.
	tied := !r.agreed(a.Timing.ClockStep) && nodesUp(m) > len(r.walls)
	// Nodes that share partitions may have restarted together, while most of the cluster has kept the time. And the first
	// few that are heard may be the wrong ones.
	widely := r.near(a.Timing.ClockStep) >= min(len(m.Nodes)/2+1, mostAsked) || len(r.walls) >= min(len(m.Nodes), mostHeard)
	if enough && (widely || waited > a.Timing.ClockWait) || !tied && (m.Copies == 1 || len(r.walls) > 1) && waited > a.Timing.ClockWait {
		return m.Live(a.self)
	}
	return false
}

// askForTime watches two more nodes until the next map. It first gives those that share its partitions time to be heard.
func (a *Agent) askForTime(heardEnough bool, now host.Instant) {
	if m := a.view(); !m.Live(a.self) || !heardEnough && m.Copies >= 3 && now.Sub(a.Clock.waited) <= a.Timing.Silence/2 {
		return
	}
	nodes, asked := a.view().Nodes, 0
	for i, first := 0, int(a.host.Random()%uint64(len(nodes))); i < len(nodes) && asked < 2; i++ {
		if n := nodes[(first+i)%len(nodes)]; n.ID != a.self.Node && !n.Down && !a.contact(n.ID).Watched() {
			a.contact(n.ID).Watch(a.Timing.FirstContact, now)
			asked++
		}
	}
}

// livePeers counts the nodes that share partitions with this one, and are up.
func (a *Agent) livePeers() (count int) {
	for _, p := range a.order {
		if n := a.view().Node(p.id); p.Shares && p.id != a.self.Node && n != nil && !n.Down {
			count++
		}
	}
	return count
}

// watchOthers has the controller watch so many nodes that are up, until the next map. Only it corrects the skew, and it
// may share few partitions or none. Those that it adds are spread over the map, which may list a zone's nodes together.
func (a *Agent) watchOthers(count int, now host.Instant) {
	m, watched := a.view(), 0
	for _, p := range a.order {
		if n := m.Node(p.id); n != nil && !n.Down && p.Watched() {
			watched++
		}
	}
	for first, stride := 0, max(len(m.Nodes)/count, 1); first < stride; first++ {
		for i := first; i < len(m.Nodes) && watched < count; i += stride {
			if n := m.Nodes[i]; n.ID != a.self.Node && !n.Down && !a.contact(n.ID).Watched() {
				a.contact(n.ID).Watch(a.Timing.FirstContact, now)
				watched++
			}
		}
	}
}

func nodesUp(m *partmap.Map) (up int) {
	for _, n := range m.Nodes {
		if !n.Down {
			up++
		}
	}
	return up
}

// median takes the earlier of two, since a late deadline does less harm than an early one.
func median(offsets []time.Duration) time.Duration {
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2]
}
