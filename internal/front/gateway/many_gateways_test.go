package gateway_test

import (
	"bufio"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/testing/simhost"
)

// A simulated node runs any command in no time. So here all the gateways reach each node through one bottleneck, which
// gives the cluster a capacity.

const (
	rushConnections, rushKeys = 256, 64
	rushCommandBytes          = 3000
	// rushByteTime lets each of the three nodes take 1,000 commands a second.
	rushByteTime, rushCapacity = time.Millisecond / rushCommandBytes, 3000
)

// rush is a load through many gateways, which goes on whatever the replies are.
type rush struct {
	*world
	fronts      []*simhost.Machine
	bottlenecks []*simhost.Bottleneck // by node
	connections int
	capacity    float64 // in commands a second
	began       time.Duration
	outcomes    []outcome
	unanswered  int
}

// outcome is what became of a command. Its kind is "served", or its error's first word.
type outcome struct {
	kind       string
	sent, took time.Duration
}

// phase is a load, as a share of the capacity.
type phase struct {
	load  float64
	lasts time.Duration
}

var fourfoldSurge = []phase{{0.3, time.Second}, {4, 3 * time.Second}, {0.3, 1500 * ms}}

func newRush(t *testing.T, gateways int, level format.Level) *rush {
	t.Parallel()
	r := &rush{world: newWorldAt(t, gateway.Config{RefuseAfter: gateway.DefaultRefuseAfter}, level)}
	r.ShortIO, r.connections, r.capacity = 0, rushConnections, rushCapacity
	for range r.machines {
		r.bottlenecks = append(r.bottlenecks, &simhost.Bottleneck{PerByte: rushByteTime})
	}
	for g := range gateways {
		front, config := r.NewMachine(fmt.Sprint("front", g)), r.config
		config.Addr, config.ClusterAddr = front.Name()+":6379", ""
		for i, m := range r.machines {
			r.Squeeze(front, m, r.bottlenecks[i])
		}
		p := front.Boot()
		must(gateway.Start(p, config, must(p.Listen(config.Addr)), nil))
		r.fronts = append(r.fronts, front)
	}
	r.pass(100 * ms)
	return r
}

func rushIncrement(key int) []string {
	return []string{"HINCRBY", fmt.Sprint("k", key), strings.Repeat("f", rushCommandBytes-150), "1"}
}

// rushScript is the same as a script.
func rushScript(key int) []string {
	return []string{"EVAL", "return redis.call('HINCRBY', KEYS[1], ARGV[1], 1)", "1", fmt.Sprint("k", key), strings.Repeat("f", rushCommandBytes-220)}
}

// start sends batches of commands, each of which adds 1 to a key's only field.
func (r *rush) start(command func(key int) []string, batch int, phases ...phase) {
	var commands [rushKeys]resp.Writer
	for key := range commands {
		commands[key].Strings(command(key)...)
	}
	conns, due := make([]*conn, r.connections), make([][]time.Duration, r.connections)
	for i := range conns {
		conns[i] = r.dialFrom(r.clients, r.fronts[i%len(r.fronts)].Name()+":6379")
	}
	r.began = r.Now()
	n, at := 0, time.Duration(0)
	for _, p := range phases {
		gap := time.Duration(float64(batch) * float64(time.Second) / (p.load * r.capacity))
		for end := at + p.lasts; at < end; at += gap {
			due[n%len(due)] = append(due[n%len(due)], slices.Repeat([]time.Duration{at}, batch)...)
			n++
		}
	}
	r.unanswered = n * batch
	for i, c := range conns {
		r.clients.Go(func() {
			for _, at := range due[i] {
				if wait := r.began + at - r.Now(); wait > 0 {
					r.clients.Sleep(wait)
				}
				_, _ = c.Write(commands[r.Rand().IntN(rushKeys)].Buf) // a failure shows in the reply
			}
		})
		r.clients.Go(func() {
			replies := bufio.NewReader(c)
			for _, at := range due[i] {
				r.take(replies, at)
			}
		})
	}
}

func (r *rush) take(replies *bufio.Reader, sent time.Duration) {
	kind := "served"
	if reply, err := replies.ReadString('\n'); err != nil {
		kind = err.Error()
	} else if reply[0] != ':' {
		kind, _, _ = strings.Cut(reply[1:], " ")
	}
	r.outcomes = append(r.outcomes, outcome{kind, sent, r.Now() - r.began - sent})
	r.unanswered--
}

// at runs a function at some time of the load.
func (r *rush) at(when time.Duration, f func()) { r.After(r.began+when-r.Now(), f) }

// finish checks that no write is in doubt, and that just those which were served have been applied. It returns the number refused.
func (r *rush) finish() (refused int) {
	r.t.Helper()
	r.await(func() bool { return r.unanswered == 0 })
	kinds := map[string]int{}
	for _, o := range r.outcomes {
		kinds[o.kind]++
	}
	if r.t.Log(kinds); kinds["served"]+kinds["UNAVAILABLE"] != len(r.outcomes) {
		r.t.Fatalf("the replies are %v", kinds)
	}
	applied, c := 0, r.dial()
	for key := range rushKeys {
		applied += must(strconv.Atoi(strings.Trim(c.send(fmt.Sprint("HVALS k", key)).next().String(), `*[$"]`)))
	}
	if applied != kinds["served"] {
		r.t.Errorf("%d were served, and %d applied", kinds["served"], applied)
	}
	return kinds["UNAVAILABLE"]
}

// served returns the share of the capacity that was served in a span, and the 99th percentile of the times of the
// commands that were sent in it.
func (r *rush) served(from, to time.Duration) (share float64, p99 time.Duration) {
	var times []time.Duration
	for _, o := range r.outcomes {
		if o.kind == "served" && from <= o.sent && o.sent < to {
			times = append(times, o.took)
		}
		if o.kind == "served" && from <= o.sent+o.took && o.sent+o.took < to {
			share += 1 / (r.capacity * (to - from).Seconds())
		}
	}
	if slices.Sort(times); len(times) > 0 {
		p99 = times[len(times)*99/100]
	}
	r.t.Logf("%.2f of the capacity was served, with a 99th percentile of %v", share, p99)
	return share, p99
}

// finishSurge is finish for a fourfoldSurge.
func (r *rush) finishSurge(leastShare float64, longest time.Duration) {
	r.t.Helper()
	r.finish()
	if share, p99 := r.served(2*time.Second, 4*time.Second); share < leastShare || p99 > longest {
		r.t.Errorf("%.2f of the capacity was served, with a 99th percentile of %v", share, p99)
	}
	for _, o := range r.outcomes {
		if o.sent >= 5*time.Second && (o.kind != "served" || o.took > longest) {
			r.t.Fatalf("a second after the surge, a command was %s in %v", o.kind, o.took)
		}
	}
}

func TestASurgeThroughManyGatewaysLeavesNoWriteInDoubt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		gateways, batch int
		command         func(int) []string
		level           format.Level
		longest         time.Duration
	}{
		"1 gateway":        {1, 4, rushIncrement, format.Latest, 600 * ms},
		"16 gateways":      {16, 4, rushIncrement, format.Latest, 600 * ms},
		"64 gateways":      {64, 4, rushIncrement, format.Latest, time.Second},
		"single commands":  {16, 1, rushIncrement, format.Latest, 600 * ms},
		"scripts":          {16, 4, rushScript, format.Latest, 600 * ms},
		"the oldest level": {4, 4, rushIncrement, format.Oldest, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRush(t, c.gateways, c.level)
			r.start(c.command, c.batch, fourfoldSurge...)
			r.finishSurge(0.9, c.longest)
		})
	}
}

func TestAFaultInASurgeLeavesNoWriteInDoubt(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*rush){
		"a kill": func(r *rush) { r.machines[1].Process().Kill() },
		"a freeze": func(r *rush) {
			r.machines[1].Process().Pause()
			r.After(time.Second, r.machines[1].Process().Resume)
		},
		"a link five times slower": func(r *rush) {
			r.bottlenecks[1].PerByte *= 5
			r.After(1500*ms, func() { r.bottlenecks[1].PerByte = rushByteTime })
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRush(t, 16, format.Latest)
			r.start(rushIncrement, 4, fourfoldSurge...)
			r.at(2*time.Second, func() { fault(r) })
			r.finishSurge(0.4, gateway.DefaultTimeout)
		})
	}
}

func TestAFaultJustBeforeASurgeDoesNotExcuseIt(t *testing.T) {
	r := newRush(t, 16, format.Latest)
	r.start(rushIncrement, 4, fourfoldSurge...)
	r.at(400*ms, func() { r.cutFronts(r.Cut) })
	r.at(900*ms, func() { r.cutFronts(r.Heal) })
	r.finishSurge(0.9, gateway.DefaultTimeout*2/3)
}

func TestTheBacklogOfAFaultIsNotRefusedByManyGateways(t *testing.T) {
	r := newRush(t, 16, format.Latest)
	r.start(rushIncrement, 4, phase{0.6, 3 * time.Second})
	r.at(500*ms, func() { r.cutFronts(r.Cut) })
	r.at(1100*ms, func() { r.cutFronts(r.Heal) })
	if refused := r.finish(); refused > 0 {
		t.Errorf("%d commands were refused", refused)
	}
}

// cutFronts cuts or heals the way from each gateway to one node.
func (r *rush) cutFronts(change func(a, b *simhost.Machine)) {
	for _, front := range r.fronts {
		change(front, r.machines[1])
	}
}

func TestALinkThatSuddenlySlowsLeavesNoWriteInDoubt(t *testing.T) {
	t.Parallel()
	for _, gateways := range []int{1, 16} {
		t.Run(fmt.Sprint(gateways), func(t *testing.T) {
			r := newRush(t, gateways, format.Latest)
			r.start(rushIncrement, 4, phase{0.6, 4 * time.Second})
			r.at(time.Second, func() { r.bottlenecks[1].PerByte *= 5 })
			r.finish()
		})
	}
}

func TestASurgeThroughManyGatewaysOnSlowNodesLeavesNoWriteInDoubt(t *testing.T) {
	r := newRush(t, 64, format.Latest)
	r.start(rushIncrement, 1, phase{0.3, time.Second}, phase{2, 4 * time.Second})
	for step := range 4 {
		r.at(time.Duration(3+step)*500*ms, func() { r.bottlenecks[1].PerByte = rushByteTime * time.Duration(2*(step+1)) })
	}
	r.finish()
}

// Each of these makes every write take longer than the time that a gateway lets it spend in queues.
var slowWays = map[string]struct {
	leastShare float64
	slow       func(*rush)
}{
	"distant nodes": {0.9, func(r *rush) {
		for _, front := range r.fronts {
			for _, m := range r.machines {
				r.Slow(front, m, 60*ms, 0)
				r.Slow(m, front, 60*ms, 0)
			}
		}
	}},
	"slow disks": {0.9, func(r *rush) {
		for _, m := range r.machines {
			m.Disk().SyncLatency = 100 * ms
		}
	}},
	// It loses its roles, and so its third of the capacity.
	"a slow replica": {0.6, func(r *rush) { r.machines[1].Disk().SyncLatency = 80 * ms }},
}

func TestALongWayDoesNotLowerWhatIsServed(t *testing.T) {
	t.Parallel()
	for name, way := range slowWays {
		t.Run(name+" in a surge", func(t *testing.T) {
			r := newRush(t, 4, format.Latest)
			way.slow(r)
			r.start(rushIncrement, 4, fourfoldSurge...)
			r.finishSurge(way.leastShare, gateway.DefaultTimeout*2/3)
		})
		for _, level := range []format.Level{format.Oldest, format.Latest} {
			t.Run(fmt.Sprint(name, " at level ", int(level)), func(t *testing.T) {
				r := newRush(t, 2, level)
				way.slow(r)
				r.start(rushIncrement, 4, phase{0.6, 2 * time.Second})
				if refused := r.finish(); refused > 0 {
					t.Errorf("%d commands were refused", refused)
				}
			})
		}
	}
}

// large returns commands of about some size, and sets the capacity for them. With two keys they cross partitions.
func (r *rush) large(bytes, keys int) func(key int) []string {
	r.connections, r.capacity = 1024, rushCapacity*rushCommandBytes/float64(bytes)
	return func(key int) []string {
		names := []string{fmt.Sprint("k", key), fmt.Sprint("other", key)}[:keys]
		return slices.Concat([]string{"EVAL", "return redis.call('HINCRBY', KEYS[1], 'f', 1)", fmt.Sprint(keys)}, names, []string{strings.Repeat("f", bytes-250)})
	}
}

// With 64 gateways, one request on each link is already a queue of over half a second.
func TestASurgeOfLargeOrCrossingWritesLeavesNoneInDoubt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ bytes, keys int }{"light": {24_000, 1}, "heavy": {33_000, 1}, "crossing": {12_000, 2}} {
		for _, gateways := range []int{16, 64} {
			t.Run(fmt.Sprint(name, " through ", gateways), func(t *testing.T) {
				r := newRush(t, gateways, format.Latest)
				r.start(r.large(c.bytes, c.keys), 1, fourfoldSurge...)
				r.finish()
				if share, _ := r.served(2*time.Second, 4*time.Second); share < 0.9 {
					t.Errorf("%.2f of the capacity was served", share)
				}
			})
		}
		t.Run(name+" all at once", func(t *testing.T) {
			r := newRush(t, 16, format.Latest)
			r.start(r.large(c.bytes, c.keys), 1, phase{100, 50 * ms})
			r.finish()
		})
	}
}

// The other gateways' clients await their replies, so they are never refused. They keep the nodes full all the same.
func TestGatewaysThatRefuseKeepTheirShare(t *testing.T) {
	r := newRush(t, 16, format.Latest)
	others := make([]*conn, 768)
	for i := range others {
		others[i] = r.dialFrom(r.clients, r.fronts[4+i%12].Name()+":6379")
	}
	r.fronts = r.fronts[:4]
	r.start(rushIncrement, 4, phase{0.1, time.Second}, phase{2, 3 * time.Second})
	for i, c := range others {
		var command resp.Writer
		command.Strings("SET", fmt.Sprint("other", i), strings.Repeat("v", rushCommandBytes-150))
		r.clients.Go(func() {
			r.clients.Sleep(500*ms + time.Duration(i)*ms)
			for replies, err := bufio.NewReader(c), error(nil); err == nil && r.unanswered > 0; _, err = replies.ReadString('\n') {
				_, _ = c.Write(command.Buf) // a failure shows in the reply
			}
		})
	}
	r.finish()
	if share, _ := r.served(2*time.Second, 4*time.Second); share < 0.2 {
		t.Errorf("a quarter of the gateways were served %.2f of the capacity", share)
	}
}

// Together the batches are half a second of work, so most have to wait at the gateway. A few writes then come
// too late to start.
func TestACrowdThatAwaitsItsBatchesIsNotTakenForAFlood(t *testing.T) {
	const batch, turns = 5, 4
	r := newRush(t, 1, format.Latest)
	conns := make([]*conn, 300)
	for i := range conns {
		conns[i] = r.dialFrom(r.clients, r.fronts[0].Name()+":6379")
	}
	r.began, r.unanswered = r.Now(), len(conns)*batch*turns
	for _, c := range conns {
		r.clients.Go(func() {
			replies := bufio.NewReader(c)
			for range turns {
				var commands resp.Writer
				for range batch {
					commands.Strings(rushIncrement(r.Rand().IntN(rushKeys))...)
				}
				sent := r.Now() - r.began
				_, _ = c.Write(commands.Buf) // a failure shows in the reply
				for range batch {
					r.take(replies, sent)
				}
			}
		})
	}
	if refused := r.finish(); refused > len(r.outcomes)/10 {
		t.Errorf("%d commands were refused", refused)
	}
}

// The nodes read their links meanwhile, and then report a long time to save.
func TestAStallOfAllDisksAtTheStartOfASurgeLeavesNoWriteInDoubt(t *testing.T) {
	t.Parallel()
	for _, bytes := range []int{24_000, 33_000} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) {
			r := newRush(t, 24, format.Latest)
			r.start(r.large(bytes, 1), 1, phase{0.5, time.Second}, phase{4, 2 * time.Second})
			r.at(time.Second, func() {
				for _, m := range r.machines {
					m.Disk().Stall(700 * ms)
				}
			})
			r.finish()
		})
	}
}

func TestManyGatewaysMakeRoomForDisksThatStaySlow(t *testing.T) {
	r := newRush(t, 16, format.Latest)
	slowWays["slow disks"].slow(r)
	r.start(rushIncrement, 4, phase{0.6, 3 * time.Second})
	if refused := r.finish(); refused > 0 {
		t.Errorf("%d commands were refused", refused)
	}
}
