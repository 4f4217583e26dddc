//go:build interop

package e2e_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/redis/go-redis/v9"
)

func around(limits ...int) (near []int) {
	for _, n := range limits {
		near = append(near, n-1, n, n+1)
	}
	return near
}

// boundaryStrings are on both sides of each length and number at which an encoding changes.
func boundaryStrings(r *rand.Rand) []string {
	texts := []string{"-0", "+1", "01", " 1", "1.0", "12", "13"}
	// In turn: compression, embedded strings, lengths of 6 bits, a listpack's back length of 7, a ziplist's of 8, lengths of 12 bits, a
	// list's node, back lengths of 14 bits, lengths of 14, those of 16, one part of a copy, and back lengths of 21 bits.
	for _, n := range around(1, 20, 44, 64, 125, 253, 1<<12, 1<<13, 1<<14-6, 1<<14, 1<<16, 1<<20, 1<<21-6) {
		text, alphabet := make([]byte, n), []int{1, 2, 64}[r.IntN(3)]
		for i := range text {
			text[i] = byte('?' + r.IntN(alphabet))
		}
		texts = append(texts, string(text))
	}
	for _, bits := range []uint{0, 7, 12, 15, 23, 31, 63} {
		for _, off := range around(0) {
			n := new(big.Int).Add(new(big.Int).Lsh(big.NewInt(1), bits), big.NewInt(int64(off)))
			texts = append(texts, n.String(), "-"+n.String())
		}
	}
	return texts
}

// fillBoundaries writes keys of every type, with such strings and with such numbers of items.
func (m *move) fillBoundaries(c *redis.Client, prefix string, seed uint64) {
	r, p := rand.New(rand.NewPCG(seed, 0)), c.Pipeline()
	scores := []float64{0, 1, -1, 0.1, 127, 1 << 53, 1 << 63, -1 << 63, 5e-324, math.MaxFloat64, math.Inf(1), math.Inf(-1)}
	write := func(name string, items ...string) {
		key := func(typ string) string { return fmt.Sprint(prefix, " ", typ, " ", name) }
		list, set, hash, zset := []any{"RPUSH", key("list")}, []any{"SADD", key("set")}, []any{"HSET", key("hash")}, []any{"ZADD", key("zset")}
		var ms uint64
		for _, item := range items {
			list, set, hash, zset = append(list, item), append(set, item), append(hash, item, item), append(zset, fmt.Sprint(scores[r.IntN(len(scores))]), item)
			ms += []uint64{1, 127, 128, 1<<15 - 1, 1 << 15, 1 << 32}[r.IntN(6)]
			p.Do(m.ctx, "XADD", key("stream"), fmt.Sprint(ms, "-", []uint64{0, 128, 1 << 31, math.MaxUint64}[r.IntN(4)]), "body", item, "from", "ada")
		}
		for _, command := range [][]any{list, set, hash, zset, append([]any{"PFADD", key("counter")}, list[2:]...)} {
			p.Do(m.ctx, command...)
		}
		p.Do(m.ctx, "SET", key("string"), items[0])
		p.Do(m.ctx, "XGROUP", "CREATE", key("stream"), "mail", 0)
		p.Do(m.ctx, "XREADGROUP", "GROUP", "mail", "ann", "COUNT", 1+r.IntN(len(items)), "STREAMS", key("stream"), ">")
		if deadline := 1<<42 + r.Int64N(1<<32); r.IntN(2) == 0 {
			p.Do(m.ctx, "HPEXPIREAT", key("hash"), deadline, "FIELDS", 1, items[r.IntN(len(items))])
			p.Do(m.ctx, "PEXPIREAT", key([]string{"string", "list", "set", "hash", "zset", "stream"}[r.IntN(6)]), deadline)
		}
		succeeds(p.Exec(m.ctx))(m.t)
	}
	for i, text := range boundaryStrings(r) {
		write(fmt.Sprint(i, " of ", len(text), " bytes"), text, "7")
	}
	for _, n := range around(2, 64, 100, 128, 512, 1000, 2000) {
		items, mark := make([]string, n), []string{"", "x"}[r.IntN(2)]
		for i := range items {
			items[i] = fmt.Sprint(mark, i)
		}
		write(fmt.Sprint("of ", n, " items"), items...)
	}
}

func (m *move) dumpInto(to, from *redis.Client) {
	for _, key := range succeeds(from.Keys(m.ctx, "*").Result())(m.t) {
		deadline := max(succeeds(from.Do(m.ctx, "PEXPIRETIME", key).Int64())(m.t), 0)
		err := to.Do(m.ctx, "RESTORE", key, deadline, succeeds(from.Dump(m.ctx, key).Result())(m.t), "ABSTTL").Err()
		if err != nil {
			m.t.Fatalf("restore %q: %v", key, err)
		}
	}
}

func TestValuesAtEveryBoundaryMoveInAndBack(t *testing.T) {
	const seed = 1
	m := newMove(t)
	s, app := m.source(), m.baton(0)
	m.fillBoundaries(s.client, "key", seed)
	want := m.contents(s.client)
	m.dumpInto(app, s.client)
	m.wantSame("after RESTORE in Baton", want, m.contents(app))

	back := m.cutOver(s)
	m.wantSame("after the import", want, m.contents(app))

	empty := m.target()
	m.backUp() // so the nodes' snapshots have the keys
	m.cli(untilNow(fillBack("fill", empty.url))...)
	m.wantSame("after a snapshot", m.contents(empty.client), want)

	m.do(app, "FLUSHALL")
	m.fillBoundaries(app, "new", seed+1)
	m.cli(back...)
	want = m.contents(app)
	m.wantSame("after the way back", m.contents(s.client), want)

	if *redisProgram != "valkey-server" { // it refuses Valkey's payloads for fields with deadlines, which are Baton's
		for _, key := range app.Keys(m.ctx, "* hash *").Val() {
			m.must(app.HPersist(m.ctx, key, app.HKeys(m.ctx, key).Val()...).Err())
		}
		want = m.contents(app)
	}
	strict := m.source("--sanitize-dump-payload", "yes")
	m.dumpInto(strict.client, app)
	m.wantSame("after RESTORE in Redis", m.contents(strict.client), want)
}
