//go:build interop

package command_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/command/commandtest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the differential test")
	seeds     = flag.Uint64("seeds", 2, "how many seeds it runs")
	withIfEq  = flag.Bool("ifeq", true, "send IFEQ and DELIFEQ; turn off if valkey-server is really Redis 7.2")
)

// pair sends each command to a node and to Valkey.
type pair struct {
	*node
	valkey      *commandtest.Conn
	differences int
}

func newPair(t *testing.T, addr string, proto int) *pair {
	valkey, err := commandtest.Dial(addr, proto)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { valkey.Close() })
	p := &pair{node: newNode(t), valkey: valkey}
	p.out.Proto = proto
	p.compare("FLUSHALL")
	return p
}

func (p *pair) compare(args ...string) {
	p.t.Helper()
	p.nowMs = max(p.nowMs, time.Now().UnixMilli())
	want, err := p.valkey.Do(args...)
	if err != nil {
		p.t.Fatal(args, err)
	}
	if err := commandtest.Compare(args, p.do(args...), want); err != nil {
		p.t.Error(err)
		if p.differences++; p.differences == 10 {
			p.t.FailNow()
		}
	}
}

func TestRandomCommandsAgreeWithValkey(t *testing.T) {
	addr := commandtest.StartValkey(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		proto := 2 + int(seed%2)
		t.Run(fmt.Sprintf("seed %d in RESP%d", seed, proto), func(t *testing.T) {
			p, g := newPair(t, addr, proto), commandtest.NewGenerator(seed, "t")
			g.NeverBlock = true // there is no session to wait in
			for range 100 {
				for range 300 {
					if args := g.Next(); *withIfEq || !strings.Contains(fmt.Sprint(args), "IFEQ") {
						p.compare(args...)
					}
				}
				for _, args := range g.Audit() {
					p.compare(args...)
				}
				p.checkReplay(g.Audit())
			}
		})
	}
}

func TestScriptsAgreeWithValkey(t *testing.T) {
	scripts, err := os.ReadFile("testdata/scripts.txt")
	if err != nil {
		t.Fatal(err)
	}
	addr := commandtest.StartValkey(t)
	for proto := 2; proto <= 3; proto++ {
		p := newPair(t, addr, proto)
		for line := range strings.Lines(string(scripts)) {
			if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "--") {
				p.compare("EVAL", line, "2", "{k}1", "{k}2", "010", "2.5", "text")
			}
		}
	}
}

func TestScriptsAtTheMemoryLimitAgreeWithValkey(t *testing.T) {
	p := newPair(t, commandtest.StartValkey(t), 2)
	if _, err := p.valkey.Do("CONFIG", "SET", "maxmemory", "1"); err != nil {
		t.Fatal(err)
	}
	p.budget.OutOfMemory = command.ErrTextOutOfMemory
	for _, c := range atTheMemoryLimit {
		p.compare("EVAL", c[0], "1", "k")
	}
}

func TestRangesOfNamesWhoseScoresDifferAgreeWithValkey(t *testing.T) {
	p, r := newPair(t, commandtest.StartValkey(t), 2), rand.New(rand.NewPCG(*firstSeed, 0))
	for _, members := range []int{5, 50, 500} {
		end := func() string {
			name := fmt.Sprintf("m%03d", r.IntN(members))
			return []string{"[" + name, "(" + name, "[" + name, "(" + name, "-", "+"}[r.IntN(6)]
		}
		for range 50 {
			for i := range members {
				p.compare("ZADD", "z", fmt.Sprint(i/2), fmt.Sprintf("m%03d", i))
			}
			for _, name := range []string{"ZRANGEBYLEX", "ZREVRANGEBYLEX", "ZLEXCOUNT", "ZREMRANGEBYLEX"} {
				p.compare(name, "z", end(), end())
			}
		}
	}
}
