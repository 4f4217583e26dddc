package bench

import (
	"strconv"

	"example.com/baton/internal/cli/bench/load"
)

// The hot event is one show that everybody wants. Its two keys share a hash tag, and so one partition.
const (
	hotPercent = 20
	hotSeats   = 20_000
	hotQueue   = 20_000 // places in the waiting room, of which about three quarters are taken
)

// markScript is how an application changes a seat map: it looks before it writes.
const markScript = `if redis.call('HEXISTS', KEYS[1], ARGV[1]) == 0 then return -1 end
return redis.call('HSET', KEYS[1], ARGV[1], ARGV[2])`

// sectionScript counts the seats of one section.
const sectionScript = `local seats, n = {}, 0
for i = 1, ARGV[2] do seats[i] = string.format('%016x', ARGV[1] + i - 1) end
for _, state in ipairs(redis.call('HMGET', KEYS[1], unpack(seats))) do
  if state then n = n + 1 end
end
return n`

// censusScript counts all the seats, and holds the partition for milliseconds.
const censusScript = `local n = 0
for _, state in ipairs(redis.call('HVALS', KEYS[1])) do
  if #state > 0 then n = n + 1 end
end
return n`

const joinScript = `redis.call('ZADD', KEYS[1], 'NX', ARGV[1], ARGV[2])
return redis.call('ZRANK', KEYS[1], ARGV[2])`

// hotEvent returns steps that add up to hotPercent.
func (b *Bench) hotEvent() []step { return append(b.seatMap(), b.waitingRoom()...) }

// eventKey names all of a space after one key. Consumers check its changes only if checked is set.
func (b *Bench) eventKey(suffix string, checked bool) naming {
	key := "event:{" + b.tag() + "}:" + suffix
	return naming{
		name: func(out []byte, _ int) []byte { return append(out, key...) },
		index: func(other []byte) int {
			if checked && string(other) == key {
				return 0
			}
			return -1
		},
	}
}

// evalsha appends the start of a call of a script on the op's key, with so many arguments to follow.
func (o *op) evalsha(out []byte, sha string, args int) []byte {
	return o.key(words(load.AppendHeader(out, 4+args), "EVALSHA", sha, "1"), 0)
}

// seatMap is a hash with a field for each seat, which is checked as a key would be.
func (b *Bench) seatMap() []step {
	markSHA, sectionSHA, censusSHA := b.loadScript(markScript), b.loadScript(sectionScript), b.loadScript(censusScript)
	mark := &command{name: "EVALSHA", write: true, judge: expect(':', "0"), send: func(o *op, out []byte) []byte {
		return o.value(o.member(o.evalsha(out, markSHA, 2)), 0)
	}}
	section := &command{name: "EVALSHA", unchecked: true, judge: expect(':', strconv.Itoa(seatsPerSection)), send: func(o *op, out []byte) []byte {
		first := o.keys[0].i - o.keys[0].i%seatsPerSection
		return words(o.evalsha(out, sectionSHA, 2), strconv.Itoa(first), strconv.Itoa(seatsPerSection))
	}}
	census := &command{name: "EVALSHA", unchecked: true, judge: expect(':', strconv.Itoa(hotSeats)), send: func(o *op, out []byte) []byte {
		return o.evalsha(out, censusSHA, 0)
	}}
	s := b.add(hotSeats, space{naming: b.eventKey("seats", true), fields: true, size: 2 * stampBytes, preload: setField, read: getField, immortal: 1})
	seat := uniform(hotSeats)
	return []step{{7.799, getField, s, seat}, {2, mark, s, seat}, {0.2, section, s, seat}, {0.001, census, s, seat}}
}

// waitingRoom is a sorted set in which shopper i has score i. Even shoppers stay and odd ones come
// and go, so i's rank is from half of i up to i.
func (b *Bench) waitingRoom() []step {
	joinSHA := b.loadScript(joinScript)
	odd := func(o *op) { o.keys[0].i |= 1 }
	ranked := func(o *op, reply load.Reply, _ int64) bool {
		rank, err := strconv.Atoi(string(reply[0].Text))
		return err == nil && reply[0].Kind == ':' && rank <= o.keys[0].i && (2*rank >= o.keys[0].i || !b.preloaded)
	}
	enter := &command{name: "EVALSHA", write: true, unchecked: true, judge: ranked, more: odd, send: func(o *op, out []byte) []byte {
		return o.member(words(o.evalsha(out, joinSHA, 2), strconv.Itoa(o.keys[0].i)))
	}}
	poll := &command{
		name: "ZRANK", unchecked: true,
		send: func(o *op, out []byte) []byte { return o.member(o.begin(out, 3, "ZRANK", 0)) },
		judge: func(o *op, reply load.Reply, now int64) bool {
			return ranked(o, reply, now) || reply[0].Kind == '_' && o.keys[0].i%2 == 1
		},
	}
	leave := &command{
		name: "ZREM", write: true, unchecked: true, more: odd,
		send:  func(o *op, out []byte) []byte { return o.member(o.begin(out, 3, "ZREM", 0)) },
		judge: func(_ *op, reply load.Reply, _ int64) bool { return is(reply, ':', "0") || is(reply, ':', "1") },
	}
	preload := &command{name: "ZADD", write: true, unchecked: true, judge: judgeAdded, send: func(o *op, out []byte) []byte {
		return o.member(words(o.begin(out, 4, "ZADD", 0), strconv.Itoa(o.keys[0].i)))
	}}
	s := b.add(hotQueue, space{naming: b.eventKey("queue", false), preload: preload, read: poll, immortal: 1})
	shopper := uniform(hotQueue)
	return []step{{6, poll, s, shopper}, {2, enter, s, shopper}, {2, leave, s, shopper}}
}
