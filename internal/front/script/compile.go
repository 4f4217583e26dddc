package script

import (
	"bytes"
	"errors"
	"strings"

	"example.com/baton/internal/front/script/codegen"
)

// MaxSourceBytes bounds a script.
const MaxSourceBytes = 256 << 10

const chunkName = "user_script"

// fixedNames are what scripts use most. A run passes their values as arguments.
var fixedNames = []string{"KEYS", "ARGV", "redis.call", "tonumber"}

// compile's errors are worded as Redis's, to follow "ERR ".
func compile(source []byte) (*Script, error) {
	s, err := describe(source)
	if err != nil {
		return nil, err
	}
	if s.proto, err = codegen.Compile(s.body, chunkName, fixedNames); err != nil {
		return nil, refusal("Error compiling script (new function): " + err.Error())
	}
	s.bytes += s.proto.Bytes()
	s.MayPublish() // on this thread, which has the time
	return s, nil
}

// check is compile for a script that will not run. It keeps none of the code, which can take 15 times the source.
func check(source []byte) (*Script, error) {
	s, err := compile(source)
	if err == nil {
		s.proto, s.bytes = nil, len(source)
	}
	return s, err
}

// describe returns a script that cannot run, without parsing it.
func describe(source []byte) (_ *Script, err error) {
	if len(source) > MaxSourceBytes {
		return nil, errors.New("script is longer than 256 KiB")
	}
	s := &Script{Source: bytes.Clone(source), bytes: len(source)}
	if s.body, err = s.cutShebang(s.Source); err != nil {
		return nil, err
	}
	s.MayPop = !s.NoWrites && namesAPop(s.body)
	return s, nil
}

// cutShebang reads a first line such as "#!lua flags=no-writes", and leaves its line break.
func (s *Script) cutShebang(source []byte) (body []byte, err error) {
	if !bytes.HasPrefix(source, []byte("#!")) {
		return source, nil
	}
	end := bytes.IndexByte(source, '\n')
	if end < 0 {
		return nil, refusal("Invalid script shebang")
	}
	words := strings.Fields(string(source[:end]))
	if words[0] != "#!lua" {
		return nil, refusal("Unexpected engine in script shebang: " + words[0])
	}
	for _, word := range words[1:] {
		flags, ok := strings.CutPrefix(word, "flags=")
		if !ok {
			return nil, refusal("Unknown lua shebang option: " + word)
		}
		for _, flag := range strings.FieldsFunc(flags, func(r rune) bool { return r == ',' }) {
			switch flag {
			case "no-writes":
				s.NoWrites = true
			case "allow-oom":
				s.AllowOOM = true
			case "allow-stale":
				return nil, refusal("the script flag 'allow-stale' is not supported, since no copy serves stale data")
			case "allow-cross-slot-keys":
				return nil, refusal("the script flag 'allow-cross-slot-keys' is not supported, since a script's keys must be in one slot")
			case "no-cluster":
				return nil, refusal("Can not run script on cluster, 'no-cluster' flag is set.")
			default:
				return nil, refusal("Unexpected flag in script shebang: " + flag)
			}
		}
	}
	s.DeclaresWrites = !s.NoWrites
	return source[end:], nil
}

// refusal is an error in Redis's words.
type refusal string

func (r refusal) Error() string { return string(r) }

// namesAPop finds LPOP and its kin. A false match costs only some speed.
func namesAPop(body []byte) bool {
	lower := bytes.ToLower(body)
	return bytes.Contains(lower, []byte("pop")) || bytes.Contains(lower, []byte("getdel")) || bytes.Contains(lower, []byte("xreadgroup"))
}
