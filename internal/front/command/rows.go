package command

import (
	"strings"

	"example.com/baton/internal/front/auth"
)

// This file holds the words in which the table is written.

// row starts a Spec. usage is the name in capitals and then the syntax.
func row(scope Scope, usage string, arity int, summary string) *Spec {
	name, syntax, _ := strings.Cut(usage, " ")
	return &Spec{Name: strings.ToLower(name), Scope: scope, arity: arity, syntax: syntax, summary: summary}
}

// reads makes a command on the key at Args[1].
func reads(usage string, arity int, run func(*Call), summary string) *Spec {
	s := row(Keyed, usage, arity, summary).needs(auth.Read).keysAt(1, 1, 1)
	s.Run = run
	return s
}

// trims makes a write that adds no data.
func trims(usage string, arity int, run func(*Call), summary string) *Spec {
	return reads(usage, arity, run, summary).writes()
}

// removes makes a write that frees what it takes out of its keys.
func removes(usage string, arity int, run func(*Call), summary string) *Spec {
	s := trims(usage, arity, run, summary)
	s.Removes = true
	return s
}

// handsOver makes a write that replies with what it removes.
func handsOver(usage string, arity int, run func(*Call), summary string) *Spec {
	s := trims(usage, arity, run, summary)
	s.HandsOver = true
	return s
}

// grows makes a write that may add data.
func grows(usage string, arity int, run func(*Call), summary string) *Spec {
	s := trims(usage, arity, run, summary)
	s.Grows = true
	return s
}

func local(usage string, arity int, run func(*Call), summary string) *Spec {
	s := row(Local, usage, arity, summary)
	s.Run, s.NoScript = run, true
	return s
}

// sweeps makes a command over partitions. A script or transaction has only one.
func sweeps(usage string, arity int, start func(*Call) Sweeper, summary string) *Spec {
	s := row(Sweep, usage, arity, summary).needs(auth.Read).outsideMulti()
	s.Start, s.NoScript = start, true
	return s
}

// scripted makes a command that runs a script. Each command in the script needs its own rights.
func scripted(usage string, write bool, summary string) *Spec {
	s := row(Script, usage+" numkeys [key ...] [arg ...]", -3, summary).needs(auth.Read).keysCounted(2, countScriptKeys)
	s.Write, s.NoScript = write, true
	return s
}

func session(usage string, arity int, summary string) *Spec {
	s := row(Session, usage, arity, summary)
	s.NoScript = true
	return s
}

func streams(usage string, arity int, summary string) *Spec {
	return session(usage, arity, summary).needs(auth.Streams).outsideMulti()
}

// container makes a command of subcommands, and adds HELP to them.
func container(name, summary string, subcommands ...*Spec) *Spec {
	s := local(name, -2, nil, summary)
	subcommands = append(subcommands, local("HELP", 2, s.help, "Lists the subcommands."))
	for _, sub := range subcommands {
		sub.Name = s.Name + "|" + sub.Name
	}
	s.subcommands = subcommands
	return s
}

// alone lets a container run without a subcommand.
func (s *Spec) alone(run func(*Call)) *Spec {
	s.Run, s.arity = run, -1
	return s
}

func (s *Spec) keysAt(first, last, step int) *Spec {
	s.keys.first, s.keys.last, s.keys.step = first, last, step
	return s
}

// keysCounted says that Args[at] counts the keys after it. A key before it stays.
func (s *Spec) keysCounted(at int, count func([][]byte, int) (int, string)) *Spec {
	if at == 1 {
		s.keysAt(0, 0, 0)
	}
	s.keys.countAt, s.keys.count = at, count
	return s
}

// keysFound is for keys that follow the word STREAMS.
func (s *Spec) keysFound(find func([][]byte) ([][]byte, string)) *Spec {
	s.keys = keySpec{find: find}
	return s
}

func (s *Spec) sized(size func(*Call) int) *Spec {
	s.size = size
	return s
}

// searching is for a command that goes through its key only until it has found enough.
func (s *Spec) searching(size func(*Call) int) *Spec {
	s.searches = true
	return s.sized(size)
}

func (s *Spec) needs(rights auth.Rights) *Spec {
	s.Rights = rights
	return s
}

func (s *Spec) beforeAuth() *Spec {
	s.NoAuth = true
	return s
}

func (s *Spec) inScripts() *Spec {
	s.NoScript = false
	return s
}

func (s *Spec) outsideMulti() *Spec {
	s.NoMulti = true
	return s
}

func (s *Spec) writes() *Spec {
	if s.Write = true; s.Rights == auth.Read {
		s.Rights = auth.Data
	}
	return s
}

// toAllNodes tells cluster clients to ask every node, and how to merge the replies.
func (s *Spec) toAllNodes(merge string) *Spec {
	if s.tips = []string{"request_policy:all_shards"}; merge != "" {
		s.tips = append(s.tips, "response_policy:"+merge)
	}
	return s
}

type group struct {
	name, title string
	specs       []*Spec
}

// groups is the table. It is filled by init, because COMMAND reads the table that it is in.
var groups []group

func init() {
	groups = table()
	for _, g := range groups {
		for _, s := range g.specs {
			byName.add(s)
			for _, s := range s.family() {
				if s.group = g.name; s.size != nil || s.Scope == Keyed && s.arity < 0 {
					s.Heavy = func(c *Call) bool { return len(c.Args) > heavySize || s.sizeOf(c) > heavySize }
				}
			}
		}
	}
	for i, s := range All() {
		if s.number = i; s.blocking != nil {
			s.blocking.complete(s)
		}
	}
}

// family is s and its subcommands.
func (s *Spec) family() []*Spec { return append([]*Spec{s}, s.subcommands...) }

// All returns every command and subcommand, in the order of the reference page.
func All() (all []*Spec) {
	for _, s := range topLevel() {
		all = append(all, s.family()...)
	}
	return all
}

func topLevel() (all []*Spec) {
	for _, g := range groups {
		all = append(all, g.specs...)
	}
	return all
}

// Usage is the command's name and syntax.
func (s *Spec) Usage() string {
	return strings.TrimSpace(strings.ToUpper(strings.ReplaceAll(s.Name, "|", " ")) + " " + s.syntax)
}

// Group is the family of commands that s belongs to, by Redis's name: "string", "sorted-set"…
func (s *Spec) Group() string { return s.group }
