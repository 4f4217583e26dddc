package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/baton/internal/cli/bench/check"
)

// A Workload is Onsale, KV or Checkouts.
type Workload interface {
	fmt.Stringer
	// build adds its spaces to b, and returns what callers do with them.
	build(b *Bench) ([]step, error)
}

// A step is one thing that callers do, and how often.
type step struct {
	percent float64
	command *command
	space   *space
	choose  chooser
}

// Onsale is shoppers using their sessions and carts, and competing for seats.
type Onsale struct {
	// Mix is "basic" for strings, hashes and SET NX alone, or "full". "hot" gives a fifth of the
	// full mix's load to one event under one hash tag, and "sections" to one event under 64.
	// "checkout" gives a twentieth to checkouts across partitions.
	Mix   string
	Carts Carts // of the checkout mix
}

const seatsPerSection = 100

func (w Onsale) String() string { return "onsale, " + w.Mix + " mix" }

func (w Onsale) build(b *Bench) ([]step, error) {
	if !slices.Contains([]string{"basic", "full", "hot", "sections", "checkout"}, w.Mix) {
		return nil, fmt.Errorf("the mix is basic, full, hot, sections or checkout, not %q", w.Mix)
	}
	if b.ValueSize < headBytes+stampBytes {
		return nil, fmt.Errorf("the on-sale needs values of at least %d bytes", headBytes+stampBytes)
	}
	if w.Mix == "checkout" && b.Target.Through == "" {
		return nil, errors.New("the checkout mix needs a gateway")
	}
	b.shoppers = max(1, b.Keys/2)
	sessions, carts := b.addSessions(b.shoppers), b.addCarts(b.shoppers)
	seats := b.addSeats((b.Keys/10/seatsPerSection+1)*seatsPerSection, seating(b.tag(), seatsPerSection))
	shopper, seat := zipf(b.shoppers, b.Skew), zipf(len(seats.slots), b.Skew)
	steps := []step{{40, get, sessions, shopper}, {25, getCart, carts, shopper}, {5, get, seats, seat}, {12, set, sessions, shopper}}
	if w.Mix == "basic" {
		return append(steps, step{12, putCart, carts, shopper}, step{6, holdSeat, seats, seat}), nil
	}
	steps = append(steps,
		step{10, putCart, carts, shopper}, step{2, checkout(b.addOrders(b.shoppers)), carts, shopper},
		step{4, holdSeat, seats, seat}, step{2, b.holdSeats(seatsPerSection), seats, seat})
	if w.Mix == "full" {
		return steps, nil
	}
	switch w.Mix {
	case "hot":
		return append(makeRoom(steps, hotPercent), b.hotEvent()...), nil
	case "sections":
		return append(makeRoom(steps, hotPercent), b.sectionedEvent()...), nil
	}
	events := b.Keys/10/seatsPerEvent + 1
	switch w.Carts {
	case ShoppersCarts:
	case IdleCarts:
		carts = b.addCartsNamed(b.shoppers, numbered("idle:{"+b.tag(), "}"))
	case CartsBesideSeats:
		events, carts = 1, b.addCartsNamed(b.shoppers, b.besideFirstEvent("idle"))
	}
	return append(makeRoom(steps, purchasePercent), step{purchasePercent, b.purchase(events, w.Carts != CartsBesideSeats), carts, uniform(b.shoppers)}), nil
}

func makeRoom(steps []step, percent float64) []step {
	for i := range steps {
		steps[i].percent *= 1 - percent/100
	}
	return steps
}

func (b *Bench) addSessions(n int) *space {
	return b.add(n, space{naming: numbered("session:"+b.tag(), ""), size: b.ValueSize, preload: set, read: get})
}

func (b *Bench) addCarts(n int) *space { return b.addCartsNamed(n, numbered("cart:{"+b.tag(), "}")) }

func (b *Bench) addCartsNamed(n int, names naming) *space {
	size := max(b.ValueSize-stampBytes, stampBytes)
	return b.add(n, space{naming: names, size: size, preload: newCart, read: getCart, immortal: n})
}

func (b *Bench) addOrders(n int) *space {
	return b.add(n, space{naming: numbered("order:{"+b.tag(), "}"), size: b.ValueSize, read: get})
}

func (b *Bench) addSeats(n int, names naming) *space {
	size := max(b.ValueSize, headBytes+stampBytes)
	return b.add(n, space{naming: names, size: size, headed: true, rules: check.Rules{Hold: b.Hold}, read: get})
}

// KV is one kind of read and one kind of write.
type KV struct {
	Family  string  // one of Families
	Writes  float64 // percent
	Members int     // of each collection
	HotKey  bool    // every operation is on one key
}

// A family makes its space, and returns it with its read and its write.
type family func(b *Bench, w KV) (s *space, read, write *command)

var families = map[string]family{
	"string": func(b *Bench, _ KV) (*space, *command, *command) { return b.addSessions(b.Keys), get, set },
	"hold": func(b *Bench, _ KV) (*space, *command, *command) {
		return b.addSeats(b.Keys, seating(b.tag(), b.Keys)), get, b.holdSeats(b.Keys)
	},
	"transaction": func(b *Bench, _ KV) (*space, *command, *command) {
		return b.addCarts(b.Keys), getCart, checkout(b.addOrders(b.Keys))
	},
	"script":  scriptFamily,
	"scan":    scanFamily,
	"counter": counterFamily,
	"hash":    hashFamily,
	"set":     setFamily,
	"zset":    zsetFamily,
	"zrange":  zrangeFamily,
	"list":    listFamily,
	"stream":  streamFamily,
	"group":   groupFamily,
}

// Families lists what KV.Family may be.
func Families() []string { return slices.Sorted(maps.Keys(families)) }

func (w KV) String() string {
	s := fmt.Sprintf("kv, %s family, %g%% writes", w.Family, w.Writes)
	if w.HotKey {
		s += ", one hot key"
	}
	return s
}

func (w KV) build(b *Bench) ([]step, error) {
	build := families[w.Family]
	switch {
	case build == nil:
		return nil, fmt.Errorf("the family is one of %s, not %q", strings.Join(Families(), ", "), w.Family)
	case !(w.Writes >= 0 && w.Writes <= 100):
		return nil, errors.New("writes are from 0 to 100 percent")
	case w.Members < 0 || w.Members > b.Keys:
		return nil, errors.New("a collection cannot have more members than there are keys")
	}
	s, read, write := build(b, w)
	if s.index == nil && b.Consumers > 0 {
		return nil, fmt.Errorf("consumers cannot check the %s family", w.Family)
	}
	return w.steps(b, s, read, write), nil
}

// Remix changes a KV workload's Writes and HotKey between runs, and keeps its keys.
func (b *Bench) Remix(w KV) error {
	if old, ok := b.Workload.(KV); !ok || old.Family != w.Family || old.Members != w.Members || !(w.Writes >= 0 && w.Writes <= 100) {
		return fmt.Errorf("cannot change from %v to %v", b.Workload, w)
	}
	b.Workload, b.steps = w, w.steps(b, b.steps[0].space, b.steps[0].command, b.steps[1].command)
	b.weigh()
	return nil
}

func (w KV) steps(b *Bench, s *space, read, write *command) []step {
	choose := uniform(len(s.slots)) // so that most holds are granted
	if w.HotKey {
		choose = uniform(1)
	} else if w.Family != "hold" {
		choose = zipf(len(s.slots), b.Skew)
	}
	return []step{{100 - w.Writes, read, s, choose}, {w.Writes, write, s, choose}}
}

// next draws an op.
func (c *caller) next() *op {
	left := 100 * c.random.Float64()
	s := &c.steps[0]
	for i := 1; left >= s.percent && i < len(c.steps); i++ {
		left -= s.percent
		s = &c.steps[i]
	}
	if n := len(c.sequels); n > 0 && c.sequels[n-1].write == s.command.write {
		o := c.sequels[n-1]
		c.sequels = c.sequels[:n-1]
		return o
	}
	return c.newOp(s.command, s.space, s.choose(c.random))
}
