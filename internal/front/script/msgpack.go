package script

import (
	"math"
	"strings"

	"github.com/vmihailenco/msgpack/v5"
	"github.com/vmihailenco/msgpack/v5/msgpcode"
	lua "github.com/yuin/gopher-lua"
)

// maxPackedNesting is the depth at which cmsgpack packs a table as nil, and so ends one that holds itself.
const maxPackedNesting = 16

func (v *vm) msgpackLibrary() *table {
	return v.newLibrary(
		builtin{"pack", func(v *vm) int {
			if len(v.args()) == 0 {
				v.badArg(0, "MessagePack pack needs input.")
			}
			p := &packer{vm: v}
			p.Encoder = msgpack.NewEncoder(&p.out)
			v.spend(10)
			for _, value := range v.args() {
				p.value(value, 0)
			}
			return v.push(lua.LString(p.out.String()))
		}},
		builtin{"unpack", func(v *vm) int { return v.unpackMessages(0, 0) }},
		builtin{"unpack_one", func(v *vm) int { return v.unpackMessages(1, v.integerOr(2, 0)) }},
		builtin{"unpack_limit", func(v *vm) int { return v.unpackMessages(v.integer(2), v.integerOr(3, 0)) }},
	)
}

// packer drops its encoder's errors, since a Builder gives none.
type packer struct {
	*msgpack.Encoder
	vm  *vm
	out strings.Builder
}

func (p *packer) value(value lua.LValue, depth int) {
	const mostHeadBytes = 9
	p.vm.spend(3)
	p.vm.allocate(mostHeadBytes + lengthOf(value))
	switch value := value.(type) {
	case lua.LString:
		_ = p.EncodeString(string(value))
	case lua.LBool:
		_ = p.EncodeBool(bool(value))
	case lua.LNumber:
		switch f := float64(value); f {
		case float64(truncate(f)):
			_ = p.EncodeInt(truncate(f))
		case float64(float32(f)):
			_ = p.EncodeFloat32(float32(f))
		default:
			_ = p.EncodeFloat64(f)
		}
	case *table:
		p.table(value, depth+1)
	default:
		_ = p.EncodeNil()
	}
}

func (p *packer) table(t *table, depth int) {
	if depth > maxPackedNesting {
		_ = p.EncodeNil()
		return
	}
	if highest, count, ok := p.vm.ordinals(t); ok && highest == float64(count) {
		_ = p.EncodeArrayLen(count)
		for i := range count {
			p.value(t.item(i+1), depth)
		}
		return
	}
	_ = p.EncodeMapLen(p.vm.count(t))
	for key, value := range p.vm.pairs(t) {
		p.value(key, depth)
		p.value(value, depth)
	}
}

// unpackMessages returns the values in the first argument. Unless limit and offset are both 0, the
// offset of the next value comes before them, or -1 at the end.
func (v *vm) unpackMessages(limit, offset int) (results int) {
	u := &unpacker{vm: v, text: v.str(1)}
	switch {
	case limit < 0 || offset < 0:
		v.failf("Invalid request to unpack with offset of %d and limit of %d.", offset, len(u.text))
	case offset > len(u.text):
		v.failf("Start offset %d greater than input length %d.", offset, len(u.text))
	}
	v.spend(10)
	u.in.Reset(u.text[offset:])
	u.Decoder = msgpack.NewDecoder(&u.in)
	whole, next := limit == 0 && offset == 0, v.top
	if whole {
		limit = math.MaxInt
	} else {
		results = v.pushInt(-1)
	}
	for ; limit > 0 && u.in.Len() > 0; limit-- {
		results += v.push(u.value(0))
	}
	if !whole && u.in.Len() > 0 {
		v.stack[next] = number(float64(len(u.text) - u.in.Len()))
	}
	return results
}

type unpacker struct {
	*msgpack.Decoder // which reads no further than it must
	vm               *vm
	text             string
	in               strings.Reader
}

// decoded returns the result of the decoder's method for the next code, which can fail only for want of bytes.
func decoded[T any](u *unpacker, decode func() (T, error)) T {
	value, err := decode()
	if err != nil {
		u.vm.failf("Missing bytes in input.")
	}
	return value
}

func (u *unpacker) value(depth int) lua.LValue {
	v := u.vm
	if v.spend(4); depth > maxNesting {
		v.failf("Found too many nested data structures (%d)", depth)
	}
	switch code := decoded(u, u.PeekCode); {
	case code == msgpcode.Nil:
		_ = u.DecodeNil() // it has been seen
		return lua.LNil
	case code == msgpcode.True, code == msgpcode.False:
		return lua.LBool(decoded(u, u.DecodeBool))
	case msgpcode.IsString(code):
		n, at := decoded(u, u.DecodeBytesLen), len(u.text)-u.in.Len()
		if n > u.in.Len() {
			v.failf("Missing bytes in input.")
		}
		u.in.Reset(u.text[at+n:])
		return v.text(strings.Clone(u.text[at : at+n]))
	case msgpcode.IsFixedArray(code), code == msgpcode.Array16, code == msgpcode.Array32:
		t := v.newTable(0)
		for i := range decoded(u, u.DecodeArrayLen) {
			v.set(t, number(float64(i+1)), u.value(depth+1))
		}
		return t
	case msgpcode.IsFixedMap(code), code == msgpcode.Map16, code == msgpcode.Map32:
		t := v.newTable(0)
		for range decoded(u, u.DecodeMapLen) {
			v.set(t, u.value(depth+1), u.value(depth+1))
		}
		return t
	case !msgpcode.IsFixedNum(code) && (code < msgpcode.Float || code > msgpcode.Int64):
		v.failf("Bad data format in input.")
	}
	return number(decoded(u, u.DecodeFloat64))
}
