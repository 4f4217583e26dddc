package command_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/storage/record"
)

func (n *node) require(want string, words ...string) {
	n.t.Helper()
	if got := n.do(words...).String(); got != want {
		n.t.Errorf("%.150q\n\tgot  %.200s\n\twant %s", strings.Join(words, " "), got, want)
	}
}

func TestManySmallWritesToAStringFitInOneRecord(t *testing.T) {
	for _, loop := range []string{
		`for i = 1, 100 do redis.call('setbit', 'k', i * 100003, 1) end return redis.call('bitcount', 'k') - 100`,
		`for i = 1, 100 do redis.call('bitfield', 'k', 'set', 'u1', i * 100003, 1) end return redis.call('bitcount', 'k') - 100`,
		`redis.call('set', 'k', ('.'):rep(1e4)) for i = 0, 3499 do redis.call('setrange', 'k', i, 'x') end return redis.call('get', 'k'):find('%.') - 3501`,
		`for i = 1, 6000 do redis.call('append', 'k', 'ab') end return redis.call('strlen', 'k') - 12000`,
	} {
		n := newNode(t)
		n.require(":0", "eval", loop, "1", "k")
		n.checkReplay([][]string{{"get", "k"}})
	}
}

func TestZerosThatAreNotLoggedAreBounded(t *testing.T) {
	newNode(t).require("-"+command.ErrTooMuchMemory.Error(), "eval",
		`for i = 1, 10 do redis.call('setbit', '{k}' .. i, 0, 1) redis.call('setbit', '{k}' .. i, 2^27 - 1, 1) end`, "1", "k")
}

func TestAScriptPaysForWhatItsCommandsVisit(t *testing.T) {
	n := newNode(t)
	n.fill("rpush", "{k}l", 100_000, 1)
	n.fill("sadd", "{k}big", 100_000, 1)
	n.fill("sadd", "{k}small", 3, 1)
	for _, call := range []string{
		`'lrem', '{k}l', 1, i`, `'lrem', '{k}l', -1, 99999 - i`, `'lpos', '{k}l', 300`, `'linsert', '{k}l', 'after', 300, 'x'`,
		`'sinter', '{k}big', '{k}small'`, `'sdiff', '{k}small', '{k}big'`, `'zinterstore', '{k}to', 2, '{k}big', '{k}small'`,
	} {
		n.require(":1", "eval", "for i = 0, 199 do redis.call("+call+") end return 1", "1", "k")
	}
	n.budget.Steps /= 10
	for _, call := range []string{`'lrem', '{k}l', 1, 'none'`, `'lpos', '{k}l', 99000`, `'sintercard', 2, '{k}big', '{k}big'`, `'sdiffstore', '{k}to', '{k}big', '{k}big'`} {
		n.require("-"+command.ErrOverBudget.Error(), "eval", "for i = 0, 199 do redis.call("+call+") end", "1", "k")
	}
}

func TestACommandOfManyKeysIsMeteredAndBounded(t *testing.T) {
	n := newNode(t)
	n.do("setrange", "k", strconv.Itoa(1<<20), "x")
	sources := func(count int) []string { return slices.Repeat([]string{"k"}, count) }
	n.require("-"+command.ErrOverBudget.Error(), append([]string{"eval", "return redis.call('bitop', 'xor', unpack(KEYS))", "6000"}, sources(6000)...)...)
	n.require("-ERR the sources hold more than 16 GiB", append([]string{"bitop", "xor"}, sources(17_000)...)...)
}

func TestALongKeyIsNotLoggedForEachPartOfACommand(t *testing.T) {
	n, key := newNode(t), strings.Repeat("k", 60_000)
	var elements, kept, fields []string
	for i := range 2000 {
		other := []string{strconv.Itoa(i)}
		if i%500 == 499 { // a gap that costs more than a splice
			other = append(other, strings.Repeat("x", 70_000))
		}
		elements, kept = append(append(elements, other...), "gone"), append(kept, other...)
		fields = append(fields, "set", "u8", "#"+strconv.Itoa(i), "1")
	}
	for _, count := range []string{"0", "-2000"} {
		n.do("del", key)
		n.do(append([]string{"rpush", key}, elements...)...)
		if n.require(":2000", "lrem", key, count, "gone"); len(n.changes) > 1<<20 {
			t.Errorf("LREM logged %d bytes", len(n.changes))
		}
		n.require(":1", append([]string{"eval", "return table.concat(redis.call('lrange', KEYS[1], 0, -1), ' ') == table.concat(ARGV, ' ')", "1", key}, kept...)...)
		n.checkReplay([][]string{{"lrange", key, "0", "-1"}})
	}
	n.do("set", key, strings.Repeat("\x00", 1<<20))
	if n.do(append([]string{"bitfield", key}, fields...)...); len(n.changes) > 2<<20 {
		t.Errorf("BITFIELD logged %d bytes", len(n.changes))
	}
	n.require(":2000", "bitcount", key)
}

func TestAWriteThatBuildsMuchStaysWithinTheMemoryLimit(t *testing.T) {
	const elements = 2_000_000 // which take about 50 MB
	n, room := newNode(t), int64(0)
	n.arena.SetRoom(func() int64 { return room })
	payload := rdb.Build(nil, record.List, elements, false)
	for range elements {
		payload.Add(rdb.Item{})
	}
	restore, oom := []string{"restore", "{k}l", "0", string(payload.Finish())}, "-"+command.ErrTextOutOfMemory
	room = 40 << 20
	n.require(oom, restore...)
	n.require(oom, "eval", "redis.call('set', 'k', 1) redis.pcall(unpack(ARGV))", "1", "k", restore[0], restore[1], restore[2], restore[3])
	n.require(":0", "exists", "k", "{k}l")
	room = 100 << 20
	n.require("+OK", restore...)
	room = 0
	n.require(oom, "copy", "{k}l", "{k}copy")
	n.require("+OK", "rename", "{k}l", "{k}new")
	n.require(":1", "del", "{k}new")
}

func TestListingFieldsDoesNotWaitForTheDueOnesToExpire(t *testing.T) {
	n := newNode(t)
	n.fill("hset", "k", 10_000, 2)
	expire := []string{"hpexpire", "k", "5", "fields", "9999"}
	for i := range 9999 {
		expire = append(expire, strconv.Itoa(i))
	}
	n.do(expire...)
	n.nowMs += 10
	n.expect(`
		hgetall k => *[$"9999" $"9999"]
		expire k 100 => :1
		persist k => :1
		hkeys k => *[$"9999"]
		hvals k => *[$"9999"]
		hscan k 0 count 100000 => *[$"0" *[$"9999" $"9999"]]`)
}

// An exact count would find the long element.
func TestAPopsSizeComesFromASample(t *testing.T) {
	n := newNode(t)
	n.fill("rpush", "k", 2000, 1)
	n.do("rpush", "k", strings.Repeat("x", 16<<20))
	n.budget.Steps = command.QuickSteps
	n.do("ltrim", "k", "200", "-1")
	n.require(":200", "eval", "return #redis.call('lpop', 'k', 200)", "1", "k")
}

func TestTheRenamesOfOneScriptStayWithinTheMemoryLimit(t *testing.T) {
	const limit = 48 << 20
	n, most := newNode(t), int64(0)
	n.arena.SetRoom(func() int64 {
		most = max(most, n.arena.Used())
		return limit - n.arena.Used()
	})
	n.require("+OK", "set", "{k}a", strings.Repeat("x", 1<<20))
	n.require("-"+command.ErrTextOutOfMemory, "eval", "for i = 1, 60 do redis.call('rename', '{k}a', '{k}b') redis.call('rename', '{k}b', '{k}a') end", "1", "k")
	if n.require(":1", "exists", "{k}a"); most > limit+2<<20 {
		t.Errorf("it took %d MiB", most>>20)
	}
}

func TestRereadingOneKeyManyTimesHasABoundedReply(t *testing.T) {
	n := newNode(t)
	n.require("+OK", "xgroup", "create", "k", "g", "0", "mkstream")
	n.do("xadd", "k", "1", "f", strings.Repeat("x", 1<<20))
	read := func(times int, id string) string {
		return n.do(strings.Fields("xreadgroup group g c streams" + strings.Repeat(" k", times) + strings.Repeat(" "+id, times))...).String()
	}
	read(1, ">")
	if reply := read(65, "0"); !strings.HasPrefix(reply, "-ERR") {
		t.Errorf("65 MiB of entries got %.40s", reply)
	}
	read(10, "0")
	n.expect(`xpending k g - + 1 => *[*[$"1-0" $"c" :0 :11]]`)
}
