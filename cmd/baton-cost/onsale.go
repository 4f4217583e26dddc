package main

import (
	"bytes"
	"crypto/sha1"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strconv"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/resp"
)

// The on-sale has the commands and shares of baton bench onsale. It is written apart from that, since any change to it
// would make the recorded figures, and those in the journal, mean something else.

const (
	shoppers, sections, seatsInSection = 20_000, 100, 100
	valueBytes, stampBytes             = 256, 16

	holdScript = `for _, seat in ipairs(KEYS) do
  if redis.call('EXISTS', seat) == 1 then return 0 end
end
for i, seat in ipairs(KEYS) do redis.call('SET', seat, ARGV[i + 1], 'PX', ARGV[1]) end
return 1`
)

var holdHash = fmt.Sprintf("%x", sha1.Sum([]byte(holdScript)))

// key is a session, a cart, an order or a seat. A value starts with its version.
type key struct {
	name      string
	partition int
	version   int // of the last write that was sent
	// Writes on different connections may run in any order. So an answer shows only that the key has reached overlapFrom,
	// which is the first of the writes that have overlapped since none was unanswered.
	unanswered, overlapFrom, reached int
}

// operation is a command, or a transaction.
type operation struct {
	key      *key
	commands [][]string
	// reads and writes say that it does so to the key's version. A seat's is not followed, since a hold may fail.
	reads, writes bool
}

type onsale struct {
	random                         *rand.Rand
	sessions, carts, orders, seats []key
	shopper, seat                  func() int
}

func newOnsale() *onsale {
	s := &onsale{random: rand.New(rand.NewPCG(1, 1))}
	s.sessions = makeKeys(shoppers, func(i int) string { return fmt.Sprintf("session:c1eff48c%07d", i) })
	s.carts = makeKeys(shoppers, func(i int) string { return fmt.Sprintf("cart:{c1eff48c%07d}", i) })
	s.orders = makeKeys(shoppers, func(i int) string { return fmt.Sprintf("order:{c1eff48c%07d}", i) })
	s.seats = makeKeys(sections*seatsInSection, func(i int) string {
		return fmt.Sprintf("seat:{c1eff48c-%d}:%d", i/seatsInSection, i%seatsInSection)
	})
	s.shopper, s.seat = zipf(s.random, shoppers), zipf(s.random, len(s.seats))
	return s
}

func makeKeys(n int, name func(int) string) []key {
	keys := make([]key, n)
	for i := range keys {
		keys[i].name = name(i)
		keys[i].partition = resp.Slot([]byte(keys[i].name)) * partitions / partmap.Slots
	}
	return keys
}

// zipf has a skew of 0.99, which rand.Zipf cannot.
func zipf(r *rand.Rand, n int) func() int {
	sums, sum := make([]float64, n), 0.0
	for i := range sums {
		sum += math.Pow(float64(i+1), -0.99)
		sums[i] = sum
	}
	order := r.Perm(n)
	return func() int { return order[min(sort.SearchFloat64s(sums, r.Float64()*sum), n-1)] }
}

const stampBase = 1e15

var padding = string(bytes.Repeat([]byte("x"), valueBytes))

func (k *key) stamp() string { return strconv.Itoa(stampBase + k.version) }

func (k *key) nextValue(size int) string {
	k.version++
	return k.stamp() + padding[:size-stampBytes]
}

// versionIn returns that of the value in a reply, or 0 if it has none.
func versionIn(reply []byte) int {
	start := bytes.Index(reply, []byte("\r\n1000")) + 2
	if start < 2 || len(reply) < start+stampBytes {
		return 0
	}
	stamp, _ := strconv.Atoi(string(reply[start : start+stampBytes]))
	return stamp - stampBase
}

func read(k *key, name string) operation {
	return operation{key: k, commands: [][]string{{name, k.name}}, reads: true}
}

func write(k *key, commands ...[]string) operation {
	return operation{key: k, commands: commands, writes: true}
}

func set(k *key) []string { return []string{"SET", k.name, k.nextValue(valueBytes), "EX", "3600"} }

func putCart(k *key) []string {
	items := k.nextValue(valueBytes - stampBytes)
	return []string{"HSET", k.name, "items", items, "rev", k.stamp()}
}

func (s *onsale) next() operation {
	i := s.shopper()
	switch session, cart, share := &s.sessions[i], &s.carts[i], s.random.IntN(100); {
	case share < 40:
		return read(session, "GET")
	case share < 65:
		return read(cart, "HGETALL")
	case share < 70:
		seat := &s.seats[s.seat()]
		return operation{key: seat, commands: [][]string{{"GET", seat.name}}}
	case share < 82:
		return write(session, set(session))
	case share < 92:
		return write(cart, putCart(cart))
	case share < 96:
		seat := &s.seats[s.seat()]
		return operation{key: seat, commands: [][]string{{"SET", seat.name, seat.nextValue(valueBytes), "NX", "PX", "2000"}}}
	case share < 98:
		return write(cart, []string{"MULTI"}, putCart(cart), set(&s.orders[i]), []string{"EXEC"})
	}
	return s.holdSeats()
}

func (s *onsale) holdSeats() operation {
	first, n := s.seat(), 2+s.random.IntN(3)
	args, values := []string{"EVALSHA", holdHash, strconv.Itoa(n)}, []string{"2000"}
	for i := range n {
		seat := &s.seats[first-first%seatsInSection+(first+i)%seatsInSection]
		args, values = append(args, seat.name), append(values, seat.nextValue(valueBytes))
	}
	return operation{key: &s.seats[first], commands: [][]string{append(args, values...)}}
}
