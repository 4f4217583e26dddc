package e2e_test

import (
	"bufio"
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/baton/internal/testing/testcluster"
)

// A manualLine has the fields of a JSON line that a mirror of lists needs.
type manualLine struct {
	Type, Op, Key, Reason    string
	Partition, Index, Remove int
	Seq, Token               uint64
	Value                    []string
}

// A manualPartition keeps every line since its last snapshot began, so that it can undo them.
type manualPartition struct {
	lines          []manualLine
	highest, token uint64
}

// take has the manual's rules for sinks, and no others.
func (p *manualPartition) take(l manualLine) {
	if l.Token < p.token {
		return
	}
	switch p.token = l.Token; l.Type {
	case "rollback":
		p.lines, p.highest = slices.DeleteFunc(p.lines, func(had manualLine) bool { return had.Seq > l.Seq }), l.Seq
	case "snapshot-begin":
		p.lines = nil
	case "snapshot":
		p.lines = append(p.lines, l)
	case "snapshot-end":
		p.highest = l.Seq
	case "change":
		if l.Seq > p.highest {
			p.lines, p.highest = append(p.lines, l), l.Seq
		}
	}
}

func (p *manualPartition) replay(lists map[string][]string) error {
	for _, l := range p.lines {
		switch list := lists[l.Key]; {
		case l.Op == "put":
			lists[l.Key] = slices.Clone(l.Value)
		case l.Op == "delete":
			delete(lists, l.Key)
		case l.Op != "patch" || l.Index+l.Remove > len(list):
			return fmt.Errorf("%s %d, a %s of %s at %d, does not fit its %d elements", l.Type, l.Seq, l.Op, l.Key, l.Index, len(list))
		default:
			lists[l.Key] = slices.Replace(list, l.Index, l.Index+l.Remove, l.Value...)
		}
	}
	return nil
}

// A manualSink is an endpoint that often loses its answer, and the baton follow that feeds it.
type manualSink struct {
	d     *depot
	url   string
	flags []string
	cmd   *exec.Cmd

	mu         sync.Mutex
	dice       *rand.Rand
	run        int          // whose requests it takes: those of one that was killed have died with it
	delays     bool         // the next request is held up on its way
	late       []manualLine // the lines of such requests
	partitions map[int]*manualPartition
	seen       map[string]int // lines by type, and lost answers
}

func newManualSink(d *depot, seed uint64, flags ...string) *manualSink {
	s := &manualSink{d: d, flags: flags, dice: rand.New(rand.NewPCG(seed, 1)), partitions: map[int]*manualPartition{}, seen: map[string]int{}}
	endpoint := httptest.NewServer(s)
	s.url = endpoint.URL
	d.t.Cleanup(func() { s.kill(); endpoint.Close() })
	return s
}

func (s *manualSink) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var batch []manualLine
	for in := json.NewDecoder(bufio.NewReader(r.Body)); in.More(); {
		var l manualLine
		if in.Decode(&l) != nil {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		batch = append(batch, l)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.URL.Path != fmt.Sprint("/", s.run) {
		return
	}
	if s.delays {
		s.late, s.delays, s.run = append(s.late, batch...), false, s.run+1
		s.mu.Unlock()
		<-r.Context().Done()
		s.mu.Lock()
		return
	}
	if s.take(batch); s.dice.IntN(5) == 0 {
		s.seen["lost answers"]++
		w.WriteHeader(http.StatusInternalServerError)
	}
}

func (s *manualSink) take(batch []manualLine) {
	for _, l := range batch {
		if s.seen[l.Type]++; s.partitions[l.Partition] == nil {
			s.partitions[l.Partition] = new(manualPartition)
		}
		if l.Type == "rollback" {
			s.seen[l.Reason]++
		}
		s.partitions[l.Partition].take(l)
	}
}

// killInFlight kills a name's follower while a batch is on its way. That arrives after all that later followers send.
func (s *manualSink) killInFlight(write func()) {
	s.kill()
	s.mu.Lock()
	s.delays = true
	s.mu.Unlock()
	write()
	s.start()
	soon(s.d.t, "a batch", func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return !s.delays
	})
	s.kill()
}

func (s *manualSink) command(more ...string) *exec.Cmd {
	return s.d.Command(s.d.ctx, slices.Concat([]string{"follow", "--http", fmt.Sprint(s.url, "/", s.run), "--batch-bytes", "100000"}, s.flags, more)...)
}

func (s *manualSink) start() {
	if s.cmd == nil {
		s.cmd = s.command()
		s.d.must(s.cmd.Start())
	}
}

func (s *manualSink) kill() {
	if s.cmd != nil {
		_ = s.cmd.Process.Kill()
		_ = s.cmd.Wait()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cmd, s.run = nil, s.run+1
}

// wantEqual lets a last run catch up.
func (s *manualSink) wantEqual(when string, want map[string][]string) {
	s.d.t.Helper()
	s.kill()
	if out, err := s.command("--until", "now").CombinedOutput(); err != nil {
		s.d.t.Fatalf("%s, follow %v: %v\n%s", when, s.flags, err, out)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.take(s.late)
	s.seen["late lines"], s.late = s.seen["late lines"]+len(s.late), nil
	got := map[string][]string{}
	for _, p := range s.partitions {
		if err := p.replay(got); err != nil {
			s.d.t.Fatalf("%s, the sink of follow %v is broken: %v", when, s.flags, err)
		}
	}
	if !maps.EqualFunc(got, want, slices.Equal) {
		s.d.t.Fatalf("%s, the sink of follow %v differs from the cluster; it has seen %v", when, s.flags, s.seen)
	}
}

var mirrorSeed = flag.Uint64("mirror-seed", 1, "orders the faults that sinks are put through; 0 picks one")

func TestASinkThatFollowsTheManualEndsEqualToTheCluster(t *testing.T) {
	const keys = 12
	seed := cmp.Or(*mirrorSeed, rand.Uint64())
	t.Log("seed", seed)
	dice := rand.New(rand.NewPCG(seed, 0))
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 2, Flags: []string{"--history-budget", "16MiB"}})
	file := func() string { return filepath.Join(t.TempDir(), "positions") }
	sinks := []*manualSink{
		newManualSink(d, seed, "--prefix", "list", "--name", "mirror"),
		newManualSink(d, seed, "--prefix", "list", "--position-file", file()),
		newManualSink(d, seed, "--prefix", "list", "--position-file", file(), "--from", "snapshot"),
	}
	write := func() {
		for range 30 {
			switch key := fmt.Sprint("list", dice.IntN(keys)); dice.IntN(8) {
			case 0:
				d.must(d.client.LTrim(d.ctx, key, 1, -1).Err())
			default:
				d.writes++
				d.must(d.client.RPush(d.ctx, key, d.writes).Err())
			}
		}
	}
	// shake starts some followers, and kills some while they are busy.
	shake := func() {
		for range 3 {
			for _, s := range sinks {
				if dice.IntN(3) == 0 {
					s.kill()
				} else {
					s.start()
				}
			}
			write()
		}
	}
	check := func(when string) {
		d.must(d.WaitSettled(d.ctx))
		want := map[string][]string{}
		for i := range keys {
			if list := succeeds(d.client.LRange(d.ctx, fmt.Sprint("list", i), 0, -1).Result())(t); len(list) > 0 {
				want[fmt.Sprint("list", i)] = list
			}
		}
		for _, s := range sinks {
			s.wantEqual(when, want)
		}
	}
	for i := range 1000 { // a list that a snapshot gives in parts
		d.must(d.client.RPush(d.ctx, "list0", fmt.Sprint(i, strings.Repeat(".", 1000))).Err())
	}
	backups := []string{d.backUp()}
	restore := func() {
		d.restoreInPlace(backups[dice.IntN(len(backups))])
	}
	trim := func() { // all that has been written so far
		logOf := func(p int) map[any]any {
			return succeeds(d.client.Do(d.ctx, "CHANGES.LOG", p).Result())(t).(map[any]any)
		}
		saved := []int64{logOf(0)["saved"].(int64), logOf(1)["saved"].(int64)}
		d.set("filler", 8, 48, 1<<20)
		for p := range saved {
			for logOf(p)["trimmed"].(int64) < saved[p] {
				d.set("filler", 8, 8, 1<<20)
			}
		}
	}
	faults := []func(){
		restore, restore, restore,
		trim,
		func() {
			d.Node(0).Kill() // so that it falls behind
			write()
			for _, n := range d.Nodes()[1:] {
				d.must(n.Wipe())
			}
			for _, n := range d.Nodes() {
				d.must(n.Restart(d.ctx))
			}
			d.cli("recover", "--yes")
		},
		func() {
			active := d.Named(d.status().Partitions[dice.IntN(2)].Active)
			active.Kill()
			write()
			d.must(active.Restart(d.ctx))
		},
		func() { sinks[0].killInFlight(write) },
		func() { // a trim that passes the positions
			for _, s := range sinks {
				s.kill()
			}
			write()
			trim()
		},
	}
	dice.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	for i, fault := range faults {
		shake()
		if dice.IntN(2) == 0 {
			check(fmt.Sprint("before fault ", i))
		}
		backups = append(backups, d.backUp())
		shake()
		fault()
		d.must(d.WaitSettled(d.ctx))
	}
	check("at the end")
	for _, s := range sinks {
		if t.Log(s.flags, s.seen); s.seen["lost answers"] == 0 || s.seen["rollback"] == 0 || s.seen["snapshot-end"] == 0 {
			t.Error("the faults have not reached this sink")
		}
	}
}
