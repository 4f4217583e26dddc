//go:build !race

package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/command/commandtest"
)

// longBytes is the length of every name and value in this test, so that keeping even one more shows.
const longBytes = 40 << 10

// tableWorld has keys that are named for their type, as commandtest's are. Those that end in 1 have some of the names.
type tableWorld struct {
	*loanWorld
	names []string
}

// tableForm is one way to send a command.
type tableForm struct {
	apart bool // the keys that end in 2 are in another partition than the rest
	wrap  func(text string, keys []string) []string
}

func alone(text string, _ []string) []string { return []string{text} }

func inScript(text string, keys []string) []string {
	return []string{fmt.Sprint("EVAL redis.call('del',KEYS[1])~return~redis.call(unpack(ARGV)) ", len(keys), " ", strings.Join(keys, " "), " ", text)}
}

// The commands come from the syntax in the table, so a new one needs no change here.
func TestNoCommandAddsToANodeThatIsFarPastItsLimit(t *testing.T) {
	t.Parallel()
	const scratch = "{a}scratch" // once a script has written, the limit no longer refuses its commands by their kind
	for name, form := range map[string]tableForm{
		"alone":       {false, alone},
		"across":      {true, alone},
		"transaction": {false, func(text string, _ []string) []string { return []string{"MULTI", text, "EXEC"} }},
		"transaction across": {false, func(text string, _ []string) []string {
			return []string{"MULTI", "DEL " + scratch, text, "EXEC"}
		}},
		"script": {false, func(text string, keys []string) []string {
			return inScript(text, append([]string{keys[0] + "!"}, keys...))
		}},
		"script across": {false, func(text string, keys []string) []string { return inScript(text, append([]string{scratch}, keys...)) }},
		"script apart":  {true, func(text string, keys []string) []string { return inScript(text, append([]string{scratch}, keys...)) }},
	} {
		t.Run(name, func(t *testing.T) {
			w, g := tableWorld{loanWorld: newLoanWorld(t)}, commandtest.NewGenerator(1, "")
			w.ShortIO = 0
			for _, letter := range []string{"a", "b", "c"} {
				w.names = append(w.names, strings.Repeat(letter, longBytes))
			}
			g.Names = w.names
			for i, spec := range command.All() {
				if spec.Scope == command.Keyed {
					w.try(g, spec, form, i%len(w.nodes)) // so the full node is by turns the home, the lender and neither
				}
			}
		})
	}
}

func (w tableWorld) try(g *commandtest.Generator, spec *command.Spec, form tableForm, full int) {
	tries := 1
	if spec.Write {
		tries = 8
	}
	var requests [][]string
	var made []string
	for range tries {
		args, keys := g.Of(spec), []string(nil)
		for i, arg := range args {
			name, isKey := strings.CutPrefix(arg, "{}")
			if !isKey {
				continue
			}
			args[i] = w.key(name, form)
			if keys = append(keys, args[i]); !slices.Contains(made, args[i]) {
				made = append(made, args[i])
				w.create(args[i], name)
			}
		}
		if !slices.Contains(args, "") {
			requests = append(requests, form.wrap(strings.Join(args, " "), keys))
		}
	}
	w.leaveRoom(full, farPast)
	for _, request := range requests {
		before := w.keyBytes(full)
		reply := w.c.last(request...)
		if w.pass(settleTime); w.keyBytes(full)-before >= longBytes {
			w.t.Errorf("%.90q added %d bytes, and got %.40s", w.shorten(request), w.keyBytes(full)-before, reply)
		}
		if strings.Contains(reply, "-OOM") && !spec.Grows && (!spec.Write || spec.MayTakeOut()) {
			w.t.Errorf("%.90q adds nothing, but got %s", w.shorten(request), reply)
		}
	}
	w.leaveRoom(full, 1<<30)
	for _, key := range made {
		w.c.says("DEL "+key, ":…")
	}
}

func (w tableWorld) key(name string, form tableForm) string {
	switch {
	case strings.HasSuffix(name, "1"):
		return w.beside(name)
	case form.apart:
		return "{a}" + name
	}
	return w.beside(name) + w.names[0]
}

func (w tableWorld) create(key, name string) {
	const typical = "s1:SET K A;p1:PFADD K x;h1:HSET K A 1 B 2;t1:SADD K A B;z1:ZADD K 1 A 2 B;l1:RPUSH K A B;" +
		"x1:XADD K 0-1 f v;x1:XADD K 0-2 f v;x1:XGROUP CREATE K g 0;x1:XREADGROUP GROUP g first COUNT 1 STREAMS K >"
	for line := range strings.SplitSeq(typical, ";") {
		if text, is := strings.CutPrefix(line, name+":"); is {
			text = strings.NewReplacer(" K", " "+key, " A", " "+w.names[0], " B", " "+w.names[1]).Replace(text)
			if reply := w.c.last(text); reply[0] == '-' {
				w.t.Fatalf("%s got %s", line, reply)
			}
		}
	}
}

func (w tableWorld) shorten(request []string) string {
	text := strings.Join(request, "; ")
	for _, name := range w.names {
		text = strings.ReplaceAll(text, name, name[:1]+"…")
	}
	return text[strings.LastIndex(text, ")")+1:]
}
