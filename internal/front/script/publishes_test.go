package script

import "testing"

func TestWhichScriptsMayPublish(t *testing.T) {
	for want, sources := range map[bool][]string{
		false: {
			`return 1`,
			`return redis.call('SET', KEYS[1], 'publish') -- redis.call('publish')`,
			`if server.pcall("TIME") then return redis.error_reply(ARGV[1]) end`,
			`local rcall = redis.call local v = rcall("GET", KEYS[1]) return rcall("SET", KEYS[1], v)`,
			`local v = redis.call('GET', KEYS[1]) return v`,
			"#!lua flags=no-writes\nreturn redis.call(ARGV[1])",
		},
		true: {
			`redis.call('PuBlIsH', 'c', 'm')`,
			`server.pcall([[spublish]], 'c', 'm')`,
			`redis.call('publis\104', 'c', 'm')`,
			`redis.call(ARGV[1], 'c', 'm')`,
			`redis.call('pub' .. 'lish', 'c', 'm')`,
			`redis.call(unpack(ARGV))`,
			`redis['call']('publish', 'c', 'm')`,
			`pcall(redis.call, 'publish', 'c', 'm')`,
			`_G['red' .. 'is'].call('publish', 'c', 'm')`,
			`local r = redis r.call('publish', 'c', 'm')`,
			`local n = redis.call(ARGV[1], 'c', 'm')`,
			`local rcall = redis.call rcall('publish', 'c', 'm')`,
			`local rcall = redis.call local f = rcall f('publish', 'c', 'm')`,
			`local n = redis.call + setmetatable({}, {__add = function(f) f('publish', 'c', 'm') end})`,
		},
	} {
		for _, source := range sources {
			if s, err := compile([]byte(source)); err != nil || s.MayPublish() != want {
				t.Errorf("%s: want %v; the error is %v", source, want, err)
			}
		}
	}
}
