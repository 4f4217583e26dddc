package bench

import (
	"bytes"
	"crypto/sha1"
	"encoding/hex"
	"strconv"

	"example.com/baton/internal/cli/bench/check"
	"example.com/baton/internal/cli/bench/load"
)

var get = &command{
	name:  "GET",
	send:  func(o *op, b []byte) []byte { return o.begin(b, 2, "GET", 0) },
	judge: judgeValue,
}

func judgeValue(o *op, reply load.Reply, now int64) bool {
	switch reply[0].Kind {
	case '_':
		o.saw(check.Absent, reply, now)
	case '$':
		o.sawValue(reply[0].Text, reply, now)
	default:
		return false
	}
	return true
}

var set = &command{
	name: "SET", write: true,
	send:  func(o *op, b []byte) []byte { return appendSet(o, b, 0) },
	judge: expect('+', "OK"),
}

func appendSet(o *op, b []byte, k int) []byte {
	return words(o.value(o.begin(b, 5, "SET", k), k), "EX", o.caller.lifetime)
}

var expire = &command{
	name: "EXPIRE", write: true, unchecked: true,
	send:  func(o *op, b []byte) []byte { return words(o.begin(b, 3, "EXPIRE", 0), o.caller.lifetime) },
	judge: expect(':', "1"),
}

// A cart is a hash of two fields that are written together: "items" is the value, and "rev" repeats its stamp.
var putCart = &command{
	name: "HSET", write: true,
	send:  appendPutCart,
	judge: func(_ *op, reply load.Reply, _ int64) bool { return is(reply, ':', "0") },
}

var newCart = &command{
	name: "HSET", write: true,
	send:  appendPutCart,
	judge: func(_ *op, reply load.Reply, _ int64) bool { return is(reply, ':', "2") || is(reply, ':', "0") },
}

func appendPutCart(o *op, b []byte) []byte {
	k := &o.keys[0]
	b = words(o.value(words(o.begin(b, 6, "HSET", 0), "items"), 0), "rev")
	return load.EndWord(appendHex(load.BeginWord(b, stampBytes), k.space.stamp(k.i, k.version)))
}

var getCart = &command{
	name: "HGETALL",
	send: func(o *op, b []byte) []byte { return o.begin(b, 2, "HGETALL", 0) },
	judge: func(o *op, reply load.Reply, now int64) bool {
		switch {
		case reply[0].Kind != '*':
			return false
		case len(reply) == 1:
			o.saw(check.Absent, reply, now)
		case len(reply) == 5:
			o.sawValue(cartValue(reply[1].Text, reply[2].Text, reply[3].Text, reply[4].Text), reply, now)
		default:
			o.sawValue(nil, reply, now)
		}
		return true
	},
}

// cartValue returns the value of a cart with these two fields, or nil if they are not of one write.
func cartValue(name1, value1, name2, value2 []byte) []byte {
	if string(name1) == "rev" {
		name1, value1, name2, value2 = name2, value2, name1, value1
	}
	if string(name1) != "items" || string(name2) != "rev" || len(value2) != stampBytes || !bytes.HasPrefix(value1, value2) {
		return nil
	}
	return value1
}

// checkout rewrites a cart and records its order in one transaction.
func checkout(orders *space) *command {
	return &command{
		name: "MULTI", write: true, replies: 4,
		more: func(o *op) { o.keys = append(o.keys, ref{space: orders, i: o.keys[0].i}) },
		send: func(o *op, b []byte) []byte {
			b = appendSet(o, appendPutCart(o, load.AppendCommand(b, "MULTI")), 1)
			return load.AppendCommand(b, "EXEC")
		},
		judge: func(_ *op, r load.Reply, _ int64) bool {
			return len(r) == 6 && is(r[:1], '+', "OK") && is(r[1:2], '+', "QUEUED") && is(r[2:3], '+', "QUEUED") &&
				is(r[4:5], ':', "0") && is(r[5:], '+', "OK")
		},
	}
}

var holdSeat = &command{
	name: "SET NX", write: true,
	more: pickShopper,
	send: func(o *op, b []byte) []byte {
		return words(o.value(o.begin(b, 6, "SET", 0), 0), "NX", "PX", o.caller.holdMillis)
	},
	judge: func(o *op, reply load.Reply, _ int64) bool {
		return o.held(is(reply, '+', "OK"), reply[0].Kind == '_', reply)
	},
}

// pickShopper starts a seat's value with the id of a session.
func pickShopper(o *op) {
	o.head = uint64(o.caller.id)<<32 | o.caller.random.Uint64N(uint64(max(o.caller.shoppers, 1)))
}

// maxSeats is the most that one shopper holds at once.
const maxSeats = 4

const holdScript = `for _, seat in ipairs(KEYS) do
  if redis.call('EXISTS', seat) == 1 then return 0 end
end
for i, seat in ipairs(KEYS) do
  redis.call('SET', seat, ARGV[i + 1], 'PX', ARGV[1])
end
return 1`

// holdSeats holds two or more neighbouring seats of a section, or none.
func (b *Bench) holdSeats(perSection int) *command {
	sha := b.loadScript(holdScript)
	return &command{
		name: "EVALSHA", write: true,
		more: func(o *op) {
			pickShopper(o)
			first := o.keys[0]
			for n := range min(1+o.caller.random.IntN(maxSeats-1), perSection-1) {
				i := first.i - first.i%perSection + (first.i+n+1)%perSection
				o.keys = append(o.keys, ref{space: first.space, i: i})
			}
		},
		send: func(o *op, b []byte) []byte {
			b = words(load.AppendHeader(b, 4+2*len(o.keys)), "EVALSHA", sha, strconv.Itoa(len(o.keys)))
			for k := range o.keys {
				b = o.key(b, k)
			}
			b = words(b, o.caller.holdMillis)
			for k := range o.keys {
				b = o.value(b, k)
			}
			return b
		},
		judge: func(o *op, reply load.Reply, _ int64) bool {
			return o.held(is(reply, ':', "1"), is(reply, ':', "0"), reply)
		},
	}
}

// held judges the answer to a hold, which must be one of the two.
func (o *op) held(granted, taken bool, reply load.Reply) bool {
	if granted {
		o.caller.holds.Granted++
	}
	if !taken {
		return granted
	}
	o.caller.holds.Taken++
	o.declined = true
	for _, k := range o.keys {
		if k.register().MayBeHeld(k.space.rules, k.version) {
			return true
		}
	}
	o.report(check.FalseRefusal, &o.keys[0], reply)
	return true
}

// loadScript has every connection load a script, and returns its name.
func (b *Bench) loadScript(script string) string {
	b.setup = append(b.setup, []string{"SCRIPT", "LOAD", script})
	sum := sha1.Sum([]byte(script))
	return hex.EncodeToString(sum[:])
}
