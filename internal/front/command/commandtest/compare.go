package commandtest

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Compare returns an error unless Baton's reply to a command agrees with Valkey's.
// They may differ only in what Redis leaves open, such as a set's order, and in the
// few places where Valkey has moved on from Redis 7.2.
func Compare(args []string, baton, valkey Reply) error {
	inner := args
	if len(args) > 4 && (args[1] == callScript || args[1] == pcallScript) {
		keys, _ := strconv.Atoi(args[2])
		inner = args[3+keys:]
	}
	name := strings.ToLower(inner[0])
	if name == "hscan" && len(baton.Parts) == 2 && len(valkey.Parts) == 2 && valkey.Parts[0].Text != "0" {
		// Once a field has had a deadline, Valkey scans even a small hash in pieces.
		if !slices.ContainsFunc(valkey.Parts[1].Parts, func(r Reply) bool { return !strings.Contains(baton.Parts[1].String(), r.String()) }) {
			return nil
		}
	}
	if (name == "hscan" || name == "zscan") && slices.ContainsFunc(inner, func(arg string) bool { return arg == "NOVALUES" || arg == "NOSCORES" }) {
		name = "sscan"
	}
	if canonical(name, baton).String() == canonical(name, valkey).String() || closeInTime(name, baton, valkey) {
		return nil
	}
	if name == "object" && valkey.Kind == ':' && strings.Contains(baton.Text, "idle time not tracked") {
		return nil // only caches note uses, as docs/commands.md says
	}
	if name == "getex" && strings.HasPrefix(valkey.Text, "ERR") && (baton.Kind == '_' || strings.HasPrefix(baton.Text, "WRONGTYPE")) {
		return nil // Valkey checks the time before the key, and Redis after
	}
	return fmt.Errorf("%q\n\tBaton:  %s\n\tValkey: %s", args, baton, valkey)
}

// clockSlackMs allows for the two servers running a command at different times.
const clockSlackMs = 60_000

func closeInTime(name string, a, b Reply) bool {
	if ofKey, ofFields := strings.CutPrefix(name, "h"); ofFields && a.Kind == '*' && b.Kind == '*' {
		return slices.EqualFunc(a.Parts, b.Parts, func(a, b Reply) bool { return a.String() == b.String() || closeInTime(ofKey, a, b) })
	}
	slack := map[string]int64{"ttl": clockSlackMs / 1000, "expiretime": clockSlackMs / 1000, "pttl": clockSlackMs, "pexpiretime": clockSlackMs}[name]
	x, _ := strconv.ParseInt(a.Text, 10, 64)
	y, _ := strconv.ParseInt(b.Text, 10, 64)
	return slack > 0 && a.Kind == ':' && b.Kind == ':' && x > 0 && y > 0 && max(x-y, y-x) <= slack
}

// rewording turns Valkey's errors into Baton's, which are mostly Redis 7.2's.
var rewording = strings.NewReplacer(
	"calling command from", "calling Redis command from",
	"for this call", "for this redis lib call",
	"Command arguments must", "Lua redis lib command arguments must",
	"This Valkey command", "This Redis command",
	"Unknown command called", "Unknown Redis command called",
	"Please note that when switching between policies at runtime LRU and LFU data will take some time to adjust.", "See baton limit --evict.",
	"a key cannot be copied to another database", "DB index is out of range", // Valkey is started with only one
)

// scriptName is what Valkey leaves out of a script's error.
var scriptName = regexp.MustCompile(`script: [0-9a-f]{40},`)

func canonical(name string, r Reply) Reply {
	if r.Kind == '-' {
		r.Text = scriptName.ReplaceAllString(rewording.Replace(r.Text), "script:")
		return r
	}
	if strings.HasPrefix(name, "z") {
		r = shortestScores(r)
	}
	if strings.HasPrefix(name, "x") {
		return withoutClocks(name, r)
	}
	switch name {
	case "smembers", "sinter", "sunion", "sdiff", "spop", "hkeys", "hvals", "keys":
		return sorted(r, 1)
	case "hgetall":
		return sorted(r, 2)
	case "lcs": // a map that has been through a script has no order
		return sorted(r, 2)
	case "sscan":
		r.Parts = []Reply{r.Parts[0], sorted(r.Parts[1], 1)}
	case "hscan", "zscan":
		r.Parts = []Reply{r.Parts[0], sorted(r.Parts[1], 2)}
	case "srandmember", "hrandfield", "zrandmember", "dump", "memory":
		return shape(r)
	case "object":
		if r.Kind == '$' { // the two hold values in different ways
			return shape(r)
		}
	}
	return r
}

// shortestScores rewrites the few scores that Valkey gives in more digits than tell them apart, such as 2e+23.
func shortestScores(r Reply) Reply {
	if f, err := strconv.ParseFloat(r.Text, 64); err == nil && math.Abs(f) > 1e21 && !math.IsInf(f, 0) {
		r.Text = strconv.FormatFloat(f, 'g', -1, 64)
	}
	r.Parts = slices.Clone(r.Parts)
	for i, part := range r.Parts {
		r.Parts[i] = shortestScores(part)
	}
	return r
}

// sorted orders an aggregate's parts, in groups of size.
func sorted(r Reply, size int) Reply {
	groups := slices.Collect(slices.Chunk(r.Parts, size))
	slices.SortFunc(groups, func(a, b []Reply) int { return strings.Compare(a[0].Text, b[0].Text) })
	r.Parts = slices.Concat(groups...)
	return r
}

func shape(r Reply) Reply {
	out := Reply{Kind: r.Kind}
	for _, part := range r.Parts {
		out.Parts = append(out.Parts, shape(part))
	}
	return out
}
