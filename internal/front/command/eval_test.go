package command_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/front/command"
)

func TestScriptCache(t *testing.T) {
	const sha = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"
	newNode(t).expect(`
		evalsha ` + sha + ` 0 => -NOSCRIPT No matching script. Please use EVAL.
		script load "return 1" => $"` + sha + `"
		evalsha ` + sha + ` 0 => :1
		script exists ` + sha + ` x => *[:1 :0]
		script flush => +OK
		script exists ` + sha + ` => *[:0]
		eval "return 1" 0 => :1
		evalsha_ro ` + sha + ` 0 => :1
		eval "return +" 0 => -ERR Error compiling script (new function): user_script:1: …`)
}

func TestWhatScriptsMayCall(t *testing.T) {
	n := newNode(t)
	const call = `"return redis.pcall(unpack(ARGV))"`
	n.expect(`
		eval ` + call + ` 1 {a}1 set {a}2 v => +OK
		eval ` + call + ` 1 {a}1 get b => -ERR Script attempted to access keys that do not hash to the same slot…
		eval ` + call + ` 0 get a => -ERR Script attempted to access a key but declared none…
		eval ` + call + ` 0 time => *[$"1700000000" $"0"]
		eval ` + call + ` 1 a flushall => -ERR This Redis command is not allowed from script
		eval ` + call + ` 1 a eval x 0 => -ERR This Redis command is not allowed from script
		eval ` + call + ` 1 a hello 3 => -ERR This Redis command is not allowed from script
		eval_ro ` + call + ` 1 a del a => -ERR Write commands are not allowed from read-only scripts.
		eval "#!lua flags=no-writes\nreturn redis.pcall('del', 'a')" 1 a => -ERR Write commands are not allowed…
		eval_ro "#!lua\nreturn 1" 0 => -ERR Can not execute a script with write flag…`)
	n.budget.OutOfDisk = "OOM the disk is full"
	n.expect(`
		eval ` + call + ` 1 a set a v => -OOM the disk is full
		eval "redis.call('del', '{a}2') redis.call('set', 'a', 'v')" 1 a => -OOM the disk is full
		eval "#!lua flags=allow-oom\nredis.call('set', 'a', 'v')" 1 a => -OOM the disk is full
		eval ` + call + ` 1 a del {a}2 => :1`)
}

// atTheMemoryLimit is scripts and what they answer there. The differential test shows them to Valkey too.
var atTheMemoryLimit = [][2]string{
	{"return redis.call('incr', 'k')", "-OOM…"},
	{"redis.call('get', 'k') return redis.pcall('incr', 'k').err:sub(1, 3)", `$"OOM"`},
	{"redis.call('del', '{k}hold') return redis.call('incr', 'k')", ":1"},
	{"#!lua\nreturn redis.call('del', 'k')", "-OOM…"},
	{"#!lua flags=allow-oom\nreturn redis.call('incr', 'k')", ":2"},
	{"#!lua flags=no-writes\nreturn redis.call('get', 'k')", `$"2"`},
}

func TestScriptsAtTheMemoryLimit(t *testing.T) {
	n := newNode(t)
	n.budget.OutOfMemory = command.ErrTextOutOfMemory
	for _, c := range atTheMemoryLimit {
		n.expect(fmt.Sprintf("eval %q 1 k => %s", c[0], c[1]))
	}
}

func TestNoScriptFlagIsIgnored(t *testing.T) {
	newNode(t).expect(`
		eval "#!lua flags=allow-stale\nreturn 1" 0 => -ERR the script flag 'allow-stale' is not supported…
		script load "#!lua flags=no-writes,allow-cross-slot-keys\nreturn 1" => -ERR the script flag 'allow-cross-slot-keys' is not supported…
		eval "#!lua flags=no-cluster\nreturn 1" 0 => -ERR Can not run script on cluster…`)
}

func TestStoppedScriptsAreUndoneAndFailedOnesAreNot(t *testing.T) {
	n := newNode(t)
	n.expect(`
		eval "redis.call('set', 'k', 'kept') error('no')" 1 k => -ERR user_script:1: no script: …
		eval "redis.call('del', 'k') return ('x'):rep(2^30)" 1 k => -` + command.ErrTooMuchMemory.Error() + `
		eval "local s = ('x'):rep(2^20) for i = 1, 40 do redis.call('set', 'k', s) end" 1 k => -` + command.ErrTooMuchMemory.Error() + `
		eval "redis.call('set', 'k', ('x'):rep(2^24 + 1))" 1 k => -ERR an argument is longer than 16 MiB…`)
	n.fill("sadd", "{k}s", 10_000, 1)
	n.budget = command.Budget{Steps: command.QuickSteps}
	n.expect(`
		eval "redis.call('del', 'k') while true do end" 1 k => -` + command.ErrOverBudget.Error() + `
		eval "redis.call('del', 'k') redis.call('smembers', '{k}s')" 1 k => -` + command.ErrOverBudget.Error())
	polls := 0
	n.budget = command.Budget{Steps: command.FullSteps, Cancelled: func() bool { polls++; return polls > 1 }}
	n.expect(`
		eval "redis.call('del', 'k') while true do end" 1 k => -` + command.ErrCancelled.Error() + `
		get k => $"kept"`)
}

// seatHold holds all the seats in KEYS[2..] for ARGV[1], or none, and returns a fencing token.
const seatHold = `for i = 2, #KEYS do
	local holder = redis.call('GET', KEYS[i])
	if holder and holder ~= ARGV[1] then return 0 end
end
for i = 2, #KEYS do redis.call('SET', KEYS[i], ARGV[1], 'PX', ARGV[2]) end
return redis.call('INCR', KEYS[1])`

func BenchmarkSeatHold(b *testing.B) {
	n := newNode(b)
	sha := n.do("script", "load", seatHold).Text
	run := n.runner("EVALSHA", sha, "5", "{show:1}token", "{show:1}A1", "{show:1}A2", "{show:1}A3", "{show:1}A4", "shopper:1234567", "600000")
	b.ReportAllocs()
	for b.Loop() {
		run()
	}
}

func TestTimeTellsScriptsApart(t *testing.T) {
	const window = `local t = redis.call('time') local now = t[1] * 1e6 + t[2]
		if redis.call('zcard', KEYS[1]) >= 100 then return 0 end
		redis.call('zadd', KEYS[1], now, now) return 1`
	n, admitted := newNode(t), 0
	n.extraUs = 250
	n.expect(`
		time => *[$"1700000000" $"250"]
		eval "return {redis.call('time')[2], redis.call('time')[2]}" 1 k => *[$"250" $"250"]`)
	for i := range 2000 {
		if n.nowMs += int64(i % 50 / 49); n.do("eval", window, "1", "k").String() == ":1" {
			admitted++
		}
	}
	if admitted != 100 {
		t.Errorf("a limit of 100 admitted %d", admitted)
	}
}
