package commandtest

import (
	"slices"
	"strconv"
	"strings"

	"example.com/baton/internal/front/command"
)

// filler turns a syntax such as "key [NX | XX] member [member ...]" into arguments.
type filler struct {
	*Generator
	name, group string
	args        []string
	numKeys     int
}

func (g *Generator) fill(spec *command.Spec) []string {
	usage := strings.NewReplacer(
		"numkeys key [key ...]", "keys", "WEIGHTS weight ...", "WEIGHTS weights",
		"numfields field [field ...]", "fields", "numfields field value [field value ...]", "pairs",
		// Alternatives that are single words, outside brackets of their own.
		"LEFT | RIGHT", "LEFT/RIGHT", "SUM | MIN | MAX", "SUM/MIN/MAX", "MIN | MAX", "MIN/MAX", "BEFORE | AFTER", "BEFORE/AFTER",
		"0 | 1", "0/1", "AND | OR | XOR | NOT", "AND/OR/XOR/NOT", "WRAP | SAT | FAIL", "WRAP/SAT/FAIL",
		"[", " [ ", "]", " ] ").Replace(spec.Usage())
	if forms := timelineSyntax[spec.Name]; forms != nil {
		usage = g.pick(forms)
	}
	f := filler{Generator: g, name: spec.Name, group: spec.Group()}
	f.sequence(strings.Fields(usage))
	if i := slices.Index(f.args, "start"); i >= 0 { // ZRANGE's ends depend on the options after them
		kind := "index"
		if slices.Contains(f.args, "BYSCORE") {
			kind = "min"
		} else if slices.Contains(f.args, "BYLEX") {
			kind, f.name = "min", "lex"
		}
		f.args[i], f.args[i+1] = f.word(kind), f.word(kind)
	}
	return f.args
}

func (f *filler) sequence(words []string) {
	for i := 0; i < len(words); i++ {
		switch words[i] {
		case "[":
			choices, start := [][]string(nil), i+1
			for depth := 1; depth > 0; {
				i++
				depth += strings.Count(words[i], "[") - strings.Count(words[i], "]")
				if depth == 0 || depth == 1 && words[i] == "|" {
					choices, start = append(choices, words[start:i]), i+1
				}
			}
			if i+1 < len(words) && words[i+1] == "..." { // any number of the choices
				for range f.rand.IntN(6) {
					f.sequence(choices[f.rand.IntN(len(choices))])
				}
				i++
				continue
			}
			f.optional(choices[f.rand.IntN(len(choices))])
		case "keys":
			f.numKeys = 1 + f.rand.IntN(3)
			f.args = append(f.args, strconv.Itoa(f.numKeys))
			f.sequence(slices.Repeat([]string{"key"}, f.numKeys))
		case "fields", "pairs":
			n, each := 1+f.rand.IntN(4), map[string][]string{"fields": {"field"}, "pairs": {"field", "value"}}[words[i]]
			f.args = append(f.args, strconv.Itoa(n))
			f.sequence(slices.Repeat(each, n))
		case "weights":
			f.sequence(slices.Repeat([]string{"score"}, f.numKeys))
		default:
			f.args = append(f.args, f.word(words[i]))
		}
	}
}

func (f *filler) optional(words []string) {
	if last := len(words) - 1; words[last] == "..." {
		f.sequence(slices.Repeat(words[:last], f.rand.IntN(4)))
	} else if f.rand.IntN(3) == 0 || f.group == "bitmap" && f.rand.IntN(2) == 0 {
		f.sequence(words)
	}
}

func (f *filler) word(word string) string {
	if f.group == "stream" {
		if text, ok := f.timelineWord(word); ok {
			return text
		}
	}
	switch word {
	case "key", "newkey", "source", "destination":
		if f.group == "hyperloglog" {
			return f.tag + f.pick(sketchNames)
		}
		return f.key(f.keyKind())
	case "field", "member", "element", "pivot", "value", "payload":
		return f.pickName(members)
	case "start":
		return word
	case "score":
		return f.pick(floats)
	case "increment":
		if f.name == "zincrby" || strings.HasSuffix(f.name, "float") {
			return f.pick(floats)
		}
	case "min", "max":
		if strings.Contains(f.name, "lex") {
			return f.pick([]string{"-", "+", "[" + f.pick(members), "(" + f.pick(members)})
		}
		return f.pick([]string{"", "", "("}) + f.pick(floats)
	case "unix-seconds":
		return f.pick([]string{"1", "5000000000", "5000000001", "6000000000"})
	case "unix-milliseconds":
		return f.pick([]string{"1", "5000000000000", "5000000000499", "5000000000500"})
	case "bit": // some make a bitmap that is long enough to be changed in place
		return f.pick([]string{"0", "1", "7", "13", "64", "#1", "#70", "4099", "5000", "5003", "5100", "5400"})
	case "first", "last":
		return f.pick([]string{f.pick(integers), f.pick(integers), "600", "-600", "4099", "5001"})
	case "encoding":
		return f.pick([]string{"u1", "i1", "u2", "i5", "u8", "i8", "u13", "u63", "i63", "i64"})
	case "integer":
		return f.pick([]string{f.pick(integers), "127", "-128", "255", "4611686018427387904", "9223372036854775807", "-4611686018427387904"})
	case "timeout":
		return shortTimeout
	case "cursor":
		return "0"
	case "pattern":
		return f.pick(patterns)
	}
	if word == strings.ToUpper(word) {
		return f.pick(strings.Split(word, "/"))
	}
	return f.pick(integers)
}

func (f *filler) keyKind() string {
	switch f.group {
	case "generic", "server":
		return ""
	case "bitmap":
		return "s"
	case "set":
		return "t"
	case "stream":
		return "x"
	case "sorted-set":
		return "z"
	default:
		return f.group[:1]
	}
}
