package gateway_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/simhost"
)

// In these commands, A, B and C are tags of three partitions, and # is the number of the trial. Keys that end in t hold
// ticks, which another client counts up at each crash.
var (
	trailReads = []string{
		"GET {A}#n", "GET {C}#n", "LLEN {C}#q", "MGET {A}#n {B}#n", "MGET {B}#n {C}#n", "EXISTS {A}#n {B}#x", "GET {A}#t", "MGET {A}#t {B}#t",
		"MULTI;GET {A}#t;EXEC", "PING",
	}
	trailWrites = []string{
		"INCR {A}#n", "INCR {B}#n", "INCR {C}#n", "MULTI;INCR {A}#n;INCR {B}#n;EXEC", "MULTI;INCR {C}#n;NONSENSE;EXEC", "PUBLISH news x",
		"EVAL return~redis.call('incr',KEYS[1]) 1 {B}#n", "MULTI;INCR {C}#n;PUBLISH news x;EXEC", "MULTI;INCR {C}#n;DISCARD",
	}
	trailPops = []string{
		"LPOP {C}#q", "BLPOP {C}#q 0", "MULTI;LPOP {C}#q;EXEC", "MULTI;LPOP {C}#q;INCR {A}#n;EXEC", "EVAL return~redis.call('lpop',KEYS[1]) 1 {C}#q",
	}
	trailBreakers = []string{"CLIENT SETNAME ada", "NONSENSE", "MSET {A}#n 7 {B}#n 8", "DEL {A}#n {C}#n", "WAIT 0 0", "SELECT 0"}
)

const (
	// A crash may do to the first what the second does to itself.
	watchedPop   = "WATCH {A}#w;SET {A}#v 1;MULTI;LPOP {C}#q;EXEC"
	spoiledPop   = "WATCH {A}#w;SET {A}#w 1;MULTI;LPOP {C}#q;EXEC"
	trailJobs    = 8
	neverCrashes = -1
)

// Each pipeline meets a crash at every point, and for each of those a second at every point of its replay.
func TestAPipelineGetsTheSameRepliesWhereverItsGatewaysCrash(t *testing.T) {
	pipelines := []string{
		"MGET {A}#n {B}#n;GET {C}#n;INCR {C}#n",
		"MGET {A}#n {B}#n;LLEN {C}#q;LPOP {C}#q",
		"MGET {B}#t {A}#t;GET {A}#t;MGET {A}#t {C}#t;GET {C}#t",
		"DEL {A}#n {C}#n;BLPOP {C}#q 0;MGET {A}#t {B}#t",
		"INCR {C}#n;LPOP {C}#q;CLIENT SETNAME ada;LPOP {C}#q",
		"CLIENT SETNAME ada;WATCH {A}#" + strings.Repeat("w", 70_000) + ";LPOP {C}#q",
		"WATCH {A}#w;LPOP {C}#q;CLIENT SETNAME ada;LPOP {C}#q",
	}
	for seed := range 9 {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		var parts []string
		for _, kind := range [][]string{trailReads, trailReads, trailWrites, trailPops, slices.Concat(trailReads, trailWrites, trailBreakers, trailBreakers, []string{watchedPop, watchedPop})} {
			parts = append(parts, kind[random.IntN(len(kind))])
		}
		random.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
		pipelines = append(pipelines, strings.Join(parts, ";"))
	}
	for i, pipeline := range pipelines {
		for _, level := range []format.Level{format.Oldest, format.Latest} {
			t.Run(fmt.Sprint(i, " at level ", int(level)), func(t *testing.T) {
				t.Parallel()
				newCrashRig(t, level, i).crashEverywhere(pipeline)
			})
		}
	}
}

// crashRig runs a pipeline again and again on one cluster, each time with new keys and gateways.
type crashRig struct {
	*world
	other  *conn // through a gateway that stays
	nodes  map[uint64]*conn
	tags   *strings.Replacer
	memory *trail.Memory
	trials int
}

func newCrashRig(t *testing.T, level format.Level, seed int) *crashRig {
	w := newWorldAt(t, gateway.Config{}, level)
	r := &crashRig{world: w, nodes: map[uint64]*conn{}, memory: newKeeper().Memory}
	w.front.Process().Kill()
	beside := w.NewMachine("beside").Boot()
	must(gateway.Start(beside, w.config, must(beside.Listen("beside:1")), nil))
	r.other, w.config.KeepsAll = w.dialFrom(w.clients, "beside:1"), seed%4 != 3
	w.config.Crossings = level > format.Oldest || seed%2 == 1 // without them, reads are spread
	for p, status := range w.settle().Partitions {
		r.nodes[uint64(p)] = w.dialFrom(w.clients, status.Active+":7000")
	}
	tags := []string{"a", w.keyApartFrom("a"), "0"}
	for i := 1; w.active(tags[2]) == w.active(tags[0]) || w.active(tags[2]) == w.active(tags[1]); i++ {
		tags[2] = strconv.Itoa(i)
	}
	r.tags = strings.NewReplacer("{A}", "{"+tags[0]+"}", "{B}", "{"+tags[1]+"}", "{C}", "{"+tags[2]+"}")
	for i, delay := range []time.Duration{2 * ms, 5 * ms, 0} {
		w.Slow(w.active(tags[(i+seed/6)%3]), w.front, delay, 0)
	}
	w.ShortIO = 0.1
	return r
}

func (r *crashRig) crashEverywhere(pipeline string) {
	var right []trial
	for _, form := range []string{pipeline, strings.Replace(pipeline, watchedPop, spoiledPop, 1)} {
		right = append(right, r.try(form, neverCrashes))
	}
	mayClose := !r.config.KeepsAll || slices.ContainsFunc(trailBreakers, func(b string) bool { return strings.Contains(pipeline, b) })
	check := func(points ...int) (crashedAtAll bool) {
		got := r.try(pipeline, points...)
		switch {
		case got.lost != 0:
			r.t.Fatalf("%.200s with crashes at %v lost %d elements: %+v", pipeline, points, got.lost, got)
		case got.ticksFall:
			r.t.Fatalf("%.200s with crashes at %v read a tick that is older than an earlier one: %+v", pipeline, points, got)
		case got.closed && !mayClose:
			r.t.Fatalf("%.200s with crashes at %v was closed: %+v", pipeline, points, got)
		case !got.closed && !slices.ContainsFunc(right, func(o trial) bool { return o.replies == got.replies && o.keys == got.keys }):
			r.t.Fatalf("%.200s with crashes at %v gave\n%+v, want\n%+v", pipeline, points, got, right[0])
		}
		return got.crashes == len(points)
	}
	first := 0
	for ; check(first); first++ {
		for second := 0; check(first, second); {
			second++
		}
	}
	if first < 2 {
		r.t.Errorf("it has only %d points", first)
	}
}

// trial is how one went. Its replies have no ticks and no keys' names.
type trial struct {
	replies, keys     string
	crashes, lost     int
	closed, ticksFall bool
}

var tickText, keyName = regexp.MustCompile(`tick([ABC])(\d+)`), regexp.MustCompile(`\{\w+\}\d+`)

// try crashes each gateway at its point, unless that has answered everything by then.
func (r *crashRig) try(pipeline string, points ...int) (o trial) {
	r.trials++
	spell := func(commands string) []string {
		return strings.Split(strings.ReplaceAll(r.tags.Replace(commands), "#", strconv.Itoa(r.trials)), ";")
	}
	tick := func() {
		r.other.send(spell(fmt.Sprintf("MSET {A}#t tickA%d {B}#t tickB%[1]d {C}#t tickC%[1]d", o.crashes))...).expect("+OK")
	}
	tick()
	r.other.send(spell("RPUSH {C}#q" + strings.Repeat(" job", trailJobs))...).next()
	commands := spell(pipeline)
	var input resp.Writer
	for _, command := range commands {
		words := strings.Fields(command)
		words[min(1, len(words)-1)] = strings.ReplaceAll(words[min(1, len(words)-1)], "~", " ")
		input.Strings(words...)
	}
	var replies []string
	k := &mortalKeeper{keeper: keeper{Memory: r.memory}, left: neverCrashes}
	for ; ; o.crashes++ {
		c := r.serve(k)
		if o.crashes < len(points) {
			k.left = points[o.crashes]
		}
		c.raw(string(input.Buf[k.read:]))
		r.await(func() bool {
			replies = repliesIn(k.output)
			k.mayCrash()
			return len(replies) >= len(commands) && k.trail != nil || !k.process.Alive()
		})
		answered, left := k.process.Alive(), k.Remains(k.trail.Slot, k.read, k.written)
		k.process.Kill()
		k.trail.Break()
		k.trail.Free()
		if _ = c.Close(); answered {
			break
		}
		if left == nil {
			o.closed, o.crashes = true, o.crashes+1
			r.pass(50 * ms) // for what it had sent
			break
		}
		r.settleWrites(left)
		k = &mortalKeeper{keeper: keeper{Memory: r.memory, read: k.read, written: k.written, output: k.output}, inherits: left, left: neverCrashes}
		tick()
	}
	o.replies = keyName.ReplaceAllString(strings.Join(replies, " "), "")
	newest := map[string]string{}
	for _, found := range tickText.FindAllStringSubmatch(o.replies, -1) {
		o.ticksFall, newest[found[1]] = o.ticksFall || found[2] < newest[found[1]], found[2]
	}
	o.replies = tickText.ReplaceAllString(o.replies, "tick")
	r.other.send(spell("MGET {A}#n {B}#n {C}#n;LLEN {C}#q")...)
	o.keys = r.other.next().String()
	o.lost = trailJobs - must(strconv.Atoi(r.other.next().String()[1:])) - bytes.Count(k.output, []byte("job"))
	return o
}

func repliesIn(output []byte) (replies []string) {
	for {
		if _, _, whole := resp.CutReply(output); !whole {
			return replies
		}
		reply, rest, _ := commandtest.CutReply(output)
		replies, output = append(replies, reply.String()), rest
	}
}

// serve starts a gateway, and gives it the keeper's connection, which may be a new one.
func (r *crashRig) serve(k *mortalKeeper) *conn {
	config := r.config
	config.Keeper, k.process = k, r.front.Boot()
	g := must(gateway.Start(k.process, config, must(k.process.Listen(plainAddr)), nil))
	if k.inherits != nil {
		m := &moving.Moved{Remains: k.inherits}
		must(0, cbor.Unmarshal(k.inherits.State, m))
		m.Input = k.inherits.Input
		return (&conn{w: r.world}).goesOnAt(g, r.front, m)
	}
	c := r.dial()
	if !config.KeepsAll {
		c.says("LPOP none", "_")
		k.output = nil
	}
	return c
}

// settleWrites learns what has become of those that have numbers, as a real successor does first.
func (r *crashRig) settleWrites(left *trail.Remains) {
	last := map[[2]uint64]uint64{}
	for _, n := range left.Unanswered {
		id := [2]uint64{n.Partition, n.ID}
		last[id] = max(last[id], n.Number)
	}
	for _, command := range slices.Sorted(maps.Keys(left.Unanswered)) {
		n := left.Unanswered[command]
		ask := func(format string, args ...any) (status string, reply []byte) {
			for status = "retry"; status == "retry"; r.pass(ms) {
				answer := r.nodes[n.Partition].send(fmt.Sprintf(format, args...)).next()
				status, reply = answer.Parts[1].Text, []byte(answer.Parts[2].Text)
			}
			return status, reply
		}
		fetch := "ONCE.WRITE 1 %d 2 %d %d %d"
		if n.Across {
			fetch = "ONCE.ACROSS 1 %d 2 %d %d %d 0"
		}
		ask("ONCE.SKIP 1 %d %d 0 %d", n.Partition, n.ID, last[[2]uint64{n.Partition, n.ID}])
		switch status, reply := ask(fetch, n.Partition, n.ID, n.Number, n.Floor); {
		case status == "skipped", status == "rehome", status == "done" && n.Try && once.TookNothing(reply):
		case status == "done":
			left.Replies[command] = reply
		case status == "mailed":
			left.Mailed[command] = trail.Mailed{Partition: n.Partition, Answer: reply}
		default:
			r.t.Fatalf("a write's outcome is %s %q", status, reply)
		}
	}
	clear(left.Unanswered)
	moving.ForgetEarlyReads(left)
}

// mortalKeeper kills its gateway once the trail has changed so many times, or been broken for so many moments. That
// may be as a system call returns.
type mortalKeeper struct {
	keeper
	process  *simhost.Process
	inherits *trail.Remains
	trail    *trail.Trail
	seen     [3]uint64
	left     int
}

func (k *mortalKeeper) Keep(s host.Socket) *trail.Trail {
	k.Socket, k.trail = s, k.NewTrail(k, k.read, k.written)
	if k.inherits != nil {
		k.trail.Inherit(k.inherits)
	}
	return k.trail
}

func (k *mortalKeeper) Read(p []byte) (int, bool, error) {
	defer k.mayCrash()
	return k.keeper.Read(p)
}

func (k *mortalKeeper) Write(p []byte) (int, error) {
	defer k.mayCrash()
	return k.keeper.Write(p)
}

func (k *mortalKeeper) mayCrash() {
	if k.trail == nil || k.left < 0 {
		return
	}
	now := [...]uint64{k.read, k.written, k.trail.Mark(0).Log}
	if !k.trail.Whole() { // which logs nothing
		now[2] = uint64(k.process.Now().Sub(0) / (2 * ms))
	}
	if now != k.seen {
		if k.seen, k.left = now, k.left-1; k.left < 0 {
			k.process.Kill()
		}
	}
}
