//go:build interop

package interop

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/command/commandtest"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// spreadTag is an empty one, so a key that starts with it is hashed whole.
const spreadTag = "{}"

// Next keeps a command within the rules for keys of several slots, if the duel's are: a script declares them all, and a
// blocking pop is in a script.
func (d *duel) Next() []string {
	args := d.Generator.Next()
	if !strings.HasPrefix(d.Keys()[0], spreadTag) {
		return args
	}
	if spec, _ := command.Lookup(bytesOf(args)); spec != nil && spec.Blocks() {
		return d.Next()
	}
	if args[0] != "EVAL" || args[2] != "1" {
		return args
	}
	keys := slices.DeleteFunc(slices.Clone(args[3:]), func(arg string) bool { return !strings.HasPrefix(arg, spreadTag) })
	return slices.Concat(args[:2], []string{strconv.Itoa(len(keys))}, keys, args[4:])
}

func bytesOf(args []string) (all [][]byte) {
	for _, arg := range args {
		all = append(all, []byte(arg))
	}
	return all
}

func TestRandomTransactionsAcrossPartitionsAgreeWithValkey(t *testing.T) {
	gateway, _ := startGateway(t, testcluster.New(t, testcluster.Options{Partitions: 8}))
	valkey := commandtest.StartValkey(t)
	for seed := *firstSeed; seed < *firstSeed+max(*seeds/2, 1); seed++ {
		proto := 2 + int(seed%2)
		t.Run(fmt.Sprintf("seed %d in RESP%d", seed, proto), func(t *testing.T) {
			d := &duel{Generator: commandtest.NewGenerator(seed, ""), t: t, rand: rand.New(rand.NewPCG(seed, 1)), outcomes: map[string]int{}}
			for i := range d.baton {
				d.baton[i], d.valkey[i] = wire.Dial(t, gateway.Addrs[0], proto), wire.Dial(t, valkey, proto)
			}
			d.both(0, []string{"FLUSHALL"})
			d.run()
			d.both(0, d.Audit()...)
		})
	}
}
