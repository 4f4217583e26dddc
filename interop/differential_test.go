//go:build interop

package interop

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/testing/testcluster/wire"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the differential test")
	seeds     = flag.Uint64("seeds", 4, "how many seeds it runs; odd ones speak RESP3")
	rounds    = flag.Int("rounds", 1500, "pipelines and transactions for each seed")
)

// duel sends one seed's commands to Baton and to Valkey.
type duel struct {
	*commandtest.Generator
	t             *testing.T
	rand          *rand.Rand
	baton, valkey [2]*wire.Conn // the second interferes with the first's watches
	outcomes      map[string]int
}

func (d *duel) check(args []string, baton, valkey commandtest.Reply) {
	d.t.Helper()
	if baton.Kind == '+' || valkey.Kind == '+' {
		args = append([]string{"status of"}, args...) // such as QUEUED, which has none of the command's own leeway
	}
	if err := commandtest.Compare(args, baton, valkey); err != nil {
		d.t.Fatal(err)
	}
}

// both sends a pipeline on one connection to each, and returns Baton's replies.
func (d *duel) both(conn int, commands ...[]string) []commandtest.Reply {
	d.t.Helper()
	baton, valkey := d.baton[conn].Pipeline(commands...), d.valkey[conn].Pipeline(commands...)
	for i, args := range commands {
		d.check(args, baton[i], valkey[i])
	}
	return baton
}

func (d *duel) some(most int) (commands [][]string) {
	for range 1 + d.rand.IntN(most) {
		commands = append(commands, d.Next())
	}
	return commands
}

// cached runs any script in a pipeline by its hash.
func (d *duel) cached(commands [][]string) {
	for _, args := range commands {
		if args[0] == "EVAL" {
			byHash := slices.Concat([]string{"EVALSHA", d.both(0, []string{"SCRIPT", "LOAD", args[1]})[0].Text}, args[2:])
			d.check(args, d.baton[0].Call(byHash...), d.valkey[0].Call(byHash...))
		}
	}
}

// unwatched matches the writes that a WATCH in Valkey 9 does not notice. Baton's does.
var unwatched = regexp.MustCompile(`^X(ACK|CLAIM|AUTOCLAIM|READGROUP|GROUP|SETID)$`)

// watch watches two keys while other commands run, and reports whether they changed either.
func (d *duel) watch() (changed bool) {
	keys := d.Keys()
	a, b := keys[d.rand.IntN(len(keys))], keys[d.rand.IntN(len(keys))]
	state := func() string {
		return fmt.Sprint(d.valkey[1].Pipeline([]string{"DUMP", a}, []string{"DUMP", b}, []string{"PEXPIRETIME", a}, []string{"PEXPIRETIME", b}))
	}
	d.both(0, []string{"WATCH", a, b})
	before, conn := state(), d.rand.IntN(2)
	for _, args := range d.some(8) {
		if slices.ContainsFunc(args, unwatched.MatchString) {
			continue
		}
		d.both(conn, args)
		changed = changed || state() != before
	}
	if d.rand.IntN(8) == 0 {
		d.both(0, []string{"UNWATCH"})
	}
	return changed
}

func (d *duel) transaction() {
	changed := d.rand.IntN(2) == 0 && d.watch()
	queued := d.some(6)
	if d.rand.IntN(8) == 0 {
		queued = slices.Insert(queued, d.rand.IntN(len(queued)), [][]string{{"PING"}, {"UNWATCH"}, {"NOSUCH", "x"}}[d.rand.IntN(3)])
	}
	opening := append([][]string{{"MULTI"}}, queued...)
	d.both(0, opening...)
	if d.rand.IntN(10) == 0 {
		d.both(0, []string{"DISCARD"})
		return
	}
	baton, valkey := d.baton[0].Call("EXEC"), d.valkey[0].Call("EXEC")
	if !changed && baton.Kind == '*' && (valkey.Kind == '_' || valkey.Kind == 'N') {
		// Valkey also aborts for some writes that change nothing, which Baton does not log.
		d.valkey[0].Pipeline(opening...)
		valkey = d.valkey[0].Call("EXEC")
	}
	if baton.Kind != valkey.Kind || baton.Text != valkey.Text && baton.Kind == '-' || len(baton.Parts) != len(valkey.Parts) {
		d.t.Fatalf("EXEC of %q\n\tBaton:  %s\n\tValkey: %s", queued, baton, valkey)
	}
	for i := range baton.Parts {
		d.check(queued[i], baton.Parts[i], valkey.Parts[i])
	}
	d.outcomes[map[byte]string{'*': "ran", '-': "refused", '_': "aborted", 'N': "aborted"}[baton.Kind]]++
}

func (d *duel) run() {
	for round := range *rounds {
		switch d.rand.IntN(5) {
		case 0, 1:
			d.both(0, d.some(40)...)
		case 2:
			d.cached(d.some(10))
		default:
			d.transaction()
		}
		if round%20 == 0 {
			d.both(0, d.Audit()...)
		}
	}
	if len(d.outcomes) < 3 {
		d.t.Errorf("transactions should run, be refused and be aborted, but had only %v", d.outcomes)
	}
}

// audit returns what a server holds of a generator's keys.
func audit(conn *wire.Conn, g *commandtest.Generator) []commandtest.Reply {
	return conn.Pipeline(g.Audit()...)
}

// sameData is stricter than Compare alone, which allows for two servers' clocks.
func sameData(t *testing.T, when string, g *commandtest.Generator, got, want []commandtest.Reply) {
	t.Helper()
	for i, args := range g.Audit() {
		if commandtest.Compare(args, got[i], want[i]) != nil || (strings.HasSuffix(args[0], "TIME") || args[0] == "XINFO") && got[i].String() != want[i].String() {
			t.Fatalf("%s, %q gives %s, want %s", when, args, got[i], want[i])
		}
	}
}

func TestRandomCommandsAgreeWithValkey(t *testing.T) {
	c, valkey, sink := wire.New(t), commandtest.StartValkey(t), commandtest.StartValkey(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		proto := 2 + int(seed%2)
		t.Run(fmt.Sprintf("seed %d in RESP%d", seed, proto), func(t *testing.T) {
			g := commandtest.NewGenerator(seed, strconv.FormatUint(seed, 10))
			d := &duel{Generator: g, t: t, rand: rand.New(rand.NewPCG(seed, 1)), outcomes: map[string]int{}}
			key := g.Keys()[0]
			active := c.Active(key)
			for i := range d.baton {
				d.baton[i], d.valkey[i] = wire.Dial(t, active.Addr, proto), wire.Dial(t, valkey, proto)
			}
			d.run()
			d.both(0, g.Audit()...)
			held := func() []commandtest.Reply { return audit(wire.Dial(t, c.Active(key).Addr, 3), g) }
			want := held()

			for _, from := range origins {
				rebuilt := wire.Dial(t, sink, 3)
				replay(t, c, from, rebuilt)
				got := audit(rebuilt, g)
				for i, args := range g.Audit() {
					if args[0] == "XINFO" && got[i].Kind == want[i].Kind && got[i].Kind != '-' { // replay has checked what is in it
						got[i] = want[i]
					}
				}
				sameData(t, "replayed from "+from.String(), g, got, want)
			}
			active.Kill()
			sameData(t, "after a failover", g, held(), want)
			for _, n := range c.Nodes() {
				n.Kill()
			}
			c.Revive(c.Nodes()...)
			sameData(t, "after a restart", g, held(), want)
		})
	}
}
