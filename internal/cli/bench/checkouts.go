package bench

import (
	"fmt"

	"example.com/baton/internal/cli/bench/load"
)

// A purchase changes a shopper's cart and an event's seat map together. Those are in different slots, so it needs a gateway.
const (
	purchasePercent = 5
	seatsPerEvent   = 1000
)

const purchaseScript = `if redis.call('EXISTS', KEYS[1]) == 0 or redis.call('HEXISTS', KEYS[2], ARGV[3]) == 0 then return -1 end
return redis.call('HSET', KEYS[1], 'items', ARGV[1], 'rev', ARGV[2]) + redis.call('HSET', KEYS[2], ARGV[3], ARGV[4])`

// Carts says which ones the on-sale's purchases change. All but the first are controls.
type Carts int

// The choices of carts.
const (
	ShoppersCarts    Carts = iota
	IdleCarts              // which no other request needs
	CartsBesideSeats       // idle too, and in the slot of the only event
)

// Checkouts is purchases alone.
type Checkouts struct {
	Events int
	// OneSlot puts all the carts in the first event's slot, which shows what the same script costs there.
	OneSlot bool
}

func (w Checkouts) String() string {
	if w.OneSlot {
		return "checkouts in one slot"
	}
	return fmt.Sprintf("checkouts for %d events", w.Events)
}

func (w Checkouts) build(b *Bench) ([]step, error) {
	if w.Events < 1 || w.OneSlot && w.Events > 1 {
		return nil, fmt.Errorf("cannot have %v", w)
	}
	carts := numbered("cart:{"+b.tag(), "}")
	if w.OneSlot {
		carts = b.besideFirstEvent("cart")
	}
	return []step{{100, b.purchase(w.Events, !w.OneSlot), b.addCartsNamed(b.Keys, carts), uniform(b.Keys)}}, nil
}

func (b *Bench) besideFirstEvent(prefix string) naming {
	return numbered(prefix+":{"+b.tag()+"00000000}:", "")
}

// purchase is for a space of carts. The first events are the most wanted.
func (b *Bench) purchase(events int, across bool) *command {
	maps := numbered("event:{"+b.tag(), "}:seats")
	seats := b.add(events*seatsPerEvent, space{fields: true, size: 2 * stampBytes, preload: setField, read: getField, immortal: events, naming: naming{
		name:  func(out []byte, i int) []byte { return maps.name(out, i%events) },
		index: maps.index,
	}})
	sha, event := b.loadScript(purchaseScript), zipf(events, b.Skew)
	return &command{
		name: "EVALSHA", write: true, across: across, judge: expect(':', "0"),
		more: func(o *op) {
			o.keys = append(o.keys, ref{space: seats, i: event(o.caller.random) + events*o.caller.random.IntN(seatsPerEvent)})
		},
		send: func(o *op, out []byte) []byte {
			cart := &o.keys[0]
			out = o.value(o.key(o.key(words(load.AppendHeader(out, 9), "EVALSHA", sha, "2"), 0), 1), 0)
			out = appendMember(out, cart.space.stamp(cart.i, cart.version))
			return o.value(appendMember(out, uint64(o.keys[1].i)), 1)
		},
	}
}

// Across implements load.Crossing.
func (o *op) Across() bool { return o.across }

// keysBeside counts the op's keys that are in the partition of one of them, and so in the same stream.
func (o *op) keysBeside(k *ref) (n int) {
	if !o.across {
		return len(o.keys)
	}
	partition := func(k *ref) int { return o.caller.partitionOf(int(k.space.slots[k.i])) }
	for i := range o.keys {
		if partition(&o.keys[i]) == partition(k) {
			n++
		}
	}
	return n
}
