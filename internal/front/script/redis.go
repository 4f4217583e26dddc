package script

import (
	"crypto/sha1"
	"encoding/hex"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"example.com/baton/internal/front/resp"
)

const replicateAll = 3

func (v *vm) redisLibrary() *table {
	t := v.newLibrary(
		builtin{"call", func(v *vm) int { return v.command(true) }},
		builtin{"pcall", func(v *vm) int { return v.command(false) }},
		builtin{"error_reply", redisErrorReply},
		builtin{"status_reply", redisStatusReply},
		builtin{"sha1hex", redisSHA1},
		builtin{"setresp", redisSetResp},
		builtin{"log", redisLog},
		builtin{"replicate_commands", func(v *vm) int { return v.push(lua.LTrue) }},
		builtin{"set_repl", func(v *vm) int {
			v.require(v.arg(1) == lua.LNumber(replicateAll), "ERR every write is replicated: only redis.REPL_ALL is supported")
			return 0
		}},
	)
	for i, level := range []string{"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"} {
		v.define(t, level, lua.LNumber(i))
	}
	v.define(t, "REPL_ALL", lua.LNumber(replicateAll))
	v.define(t, "REDIS_VERSION", lua.LString(resp.RedisVersion))
	v.define(t, "REDIS_VERSION_NUM", lua.LNumber(resp.RedisVersionNumber))
	return t
}

// wrap returns {name = value}.
func (v *vm) wrap(name, value lua.LValue) *table {
	t := v.newTable(0)
	v.set(t, name, value)
	return t
}

func (v *vm) errorTable(text string) *table { return v.wrap(lua.LString("err"), v.text(text)) }

// require raises an error as a command would.
func (v *vm) require(holds bool, errText string) {
	if !holds {
		v.raise(v.errorTable(errText))
	}
}

// command is redis.call if it raises errors, and redis.pcall if it returns them.
func (v *vm) command(raises bool) int {
	out := &v.callReply
	out.Buf = out.Buf[:0]
	if errText := v.collectArgs(); errText != "" {
		out.Error(errText)
	} else {
		v.inHost = true
		steps, earned, err := v.Host.Call(v.callArgs, out, v.steps+v.later)
		if v.inHost = false; err != nil {
			v.stop(err)
		}
		v.later += earned
		v.spend(steps)
		v.allocate(len(out.Buf))
	}
	failed := raises && out.Buf[0] == '-'
	if !failed && v.frame().wanted == 0 {
		return 0 // the call is a statement, so do not build {ok = "OK"} for nobody
	}
	value, _ := v.readValue(out.Buf)
	if failed {
		v.raise(value)
	}
	return v.push(value)
}

func (v *vm) collectArgs() (errText string) {
	v.callArgs = v.callArgs[:0]
	size := 0
	for _, arg := range v.args() {
		var text []byte
		switch arg := arg.(type) {
		case lua.LString:
			text = bytesOf(string(arg))
		case lua.LNumber:
			if v.spend(8); arg == 0 {
				arg = 0 // not -0, which is no integer to a command
			}
			text = resp.AppendFloat(nil, float64(arg))
		default:
			return "ERR Lua redis lib command arguments must be strings or integers"
		}
		if size += len(text); len(text) > resp.Default.ArgBytes || size > resp.Default.RequestBytes {
			return "ERR an argument is longer than 16 MiB, or all together than 32 MiB"
		}
		v.callArgs = append(v.callArgs, text)
	}
	if v.spend(size / bytesPerStep); len(v.callArgs) == 0 {
		return "ERR Please specify at least one argument for this redis lib call"
	}
	return ""
}

const errWrongArguments = "ERR wrong number or type of arguments"

func redisErrorReply(v *vm) int {
	s, ok := v.arg(1).(lua.LString)
	if !ok || len(v.args()) != 1 {
		return v.push(v.errorTable(errWrongArguments))
	}
	code, message, hasCode := strings.Cut(strings.TrimPrefix(string(s), "-"), " ")
	if !hasCode {
		code, message = "ERR", code
	}
	return v.push(v.errorTable(code + " " + strings.Trim(message, "\r\n")))
}

func redisStatusReply(v *vm) int {
	if v.arg(1).Type() != lua.LTString || len(v.args()) != 1 {
		return v.push(v.errorTable(errWrongArguments))
	}
	return v.push(v.wrap(lua.LString("ok"), v.arg(1)))
}

func redisSHA1(v *vm) int {
	v.require(len(v.args()) == 1, "ERR wrong number of arguments")
	s, _ := v.toString(v.arg(1))
	v.spend(15 + len(s)/textPerStep)
	sum := sha1.Sum(bytesOf(s))
	return v.push(v.text(hex.EncodeToString(sum[:])))
}

func redisSetResp(v *vm) int {
	v.require(len(v.args()) == 1, "ERR redis.setresp() requires one argument.")
	proto, _ := v.toNumber(v.arg(1))
	v.require(proto == 2 || proto == 3, "ERR RESP version must be 2 or 3.")
	v.callReply.Proto = int(proto)
	return 0
}

// redisLog checks its arguments and drops the message: a script may run twice, or be undone.
func redisLog(v *vm) int {
	v.require(len(v.args()) >= 2, "ERR redis.log() requires two arguments or more.")
	level, ok := v.toNumber(v.arg(1))
	v.require(ok, "ERR First argument must be a number (log level).")
	v.require(0 <= level && level <= 3, "ERR Invalid debug level.")
	return 0
}
