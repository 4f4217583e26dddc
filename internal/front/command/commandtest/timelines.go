package commandtest

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"example.com/baton/internal/front/command"
)

// The commands on timelines need ids that mostly rise and mostly exist, which their syntax does not say.

var timelineSyntax = map[string][]string{
	"xadd":       {"XADD key [ NOMKSTREAM ] [ MAXLEN =/~ length | MAXLEN length | MINID id | MAXLEN ~ length LIMIT many ] new-id field value [ field value ... ]", "XADD key new-id field value"},
	"xtrim":      {"XTRIM key MAXLEN =/~ length [ LIMIT many ]", "XTRIM key MINID id"},
	"xack":       {"XACK key group id [ id ... ]"},
	"xdel":       {"XDEL key id [ id ... ]"},
	"xautoclaim": {"XAUTOCLAIM key group consumer idle bound [ COUNT count ] [ JUSTID ]"},
	"xclaim":     {"XCLAIM key group consumer idle id [ id ... ] [ IDLE 2000000000 | TIME 0/1/-5/9000000000000 ] [ RETRYCOUNT count ] [ FORCE ] [ JUSTID ] [ LASTID id ]"},
	"xpending":   {"XPENDING key group", "XPENDING key group [ IDLE idle ] bound bound count [ consumer ]", "XPENDING key group - + 20 [ consumer ]"},
	"xrange":     {"XRANGE key bound bound [ COUNT count ]"},
	"xrevrange":  {"XREVRANGE key bound bound [ COUNT count ]"},
	"xsetid":     {"XSETID key new-id [ ENTRIESADDED count ] [ MAXDELETEDID id ]"},
	"xread":      {"XREAD [ COUNT count ] [ BLOCK 1 ] STREAMS key from", "XREAD [ COUNT count ] STREAMS key key from from"},
	"xreadgroup": {
		"XREADGROUP GROUP group consumer [ COUNT count ] [ BLOCK 1 ] [ NOACK ] STREAMS key >", "XREADGROUP GROUP group consumer COUNT 2 STREAMS key >",
		"XREADGROUP GROUP group consumer [ COUNT count ] STREAMS key key >/>/0 >/0/$", "XREADGROUP GROUP group consumer STREAMS key from",
	},
	"xgroup|create": {"XGROUP CREATE key group 0/0/$ [ MKSTREAM ] [ ENTRIESREAD count ]", "XGROUP CREATE key group id"},
	"xgroup|setid":  {"XGROUP SETID key group from [ ENTRIESREAD count ]"},
}

func (f *filler) timelineWord(word string) (string, bool) {
	switch word {
	case "group":
		return f.pick([]string{"g", "g", "g", "h", "g\xff", ""}), true
	case "consumer":
		return f.pickName([]string{"ann", "ann", "bo", ""}), true
	case "new-id":
		f.lastMs += f.rand.IntN(2)
		return strconv.Itoa(f.lastMs) + f.pick([]string{"", "-*", "-*", "-*", "-1"}), true
	case "id":
		return strconv.Itoa(max(0, f.lastMs-f.rand.IntN(8))) + f.pick([]string{"", "-0", "-1"}), true
	case "bound":
		return f.pick([]string{"-", "+", f.word("id"), "(" + f.word("id")}), true
	case "from":
		return f.pick([]string{"0", "$", "+", f.word("id"), f.word("id")}), true
	case "idle":
		return f.pick([]string{"0", "0", "1000000000"}), true
	case "length":
		return f.pick([]string{"0", "3", "10", "20", "20"}), true
	case "many":
		return f.pick([]string{"0", "1000"}), true
	}
	return "", false
}

// tameTimeline refuses what depends on the clock, or on where Valkey's blocks begin.
func tameTimeline(spec *command.Spec, args []string) bool {
	shortTime := func(i int) bool {
		if i >= len(args) {
			return false
		}
		n, err := strconv.ParseInt(args[i], 10, 64)
		return err == nil && 0 < n && n < 1e9
	}
	for i, arg := range args[1:] {
		switch next := args[min(i+2, len(args)-1)]; {
		case arg == "BLOCK" && next != "1" && strings.Trim(next, "0123456789") == "" && next != "":
			return false
		case arg == "IDLE" && shortTime(i+2), arg == "LIMIT" && shortTime(i+2) && next != "1000":
			return false
		}
	}
	return !strings.HasSuffix(spec.Name, "claim") || !shortTime(4)
}

// withoutClocks rounds the times in a reply about a timeline to a million seconds, and drops what is Valkey's own.
func withoutClocks(name string, r Reply) Reply {
	round := func(r *Reply) {
		if n, _ := strconv.ParseFloat(r.Text, 64); r.Kind == ':' && n >= 0 {
			r.Text = strconv.FormatFloat(math.Round(n/1e9), 'f', 0, 64)
		}
	}
	r.Parts = slices.Clone(r.Parts)
	isMap := false
	for i := range r.Parts {
		part := &r.Parts[i]
		if *part = withoutClocks(name, *part); i%2 == 0 {
			continue
		}
		switch r.Parts[i-1].Text {
		case "radix-tree-keys", "radix-tree-nodes":
			part.Text, isMap = "", true
		case "name", "idle", "inactive", "seen-time", "active-time":
			round(part)
			isMap = true
		}
	}
	if n := len(r.Parts); !isMap && (n == 3 || n == 4) && r.Parts[n-2].Kind == ':' && r.Parts[n-1].Kind == ':' { // a pending entry
		round(&r.Parts[n-2])
	}
	if isMap || strings.HasPrefix(name, "xread") && len(r.Parts) == 4 && r.Parts[0].Kind == '$' && r.Parts[1].Kind == '*' {
		return sorted(r, 2) // a map that has been through a script has no order
	}
	return r
}
