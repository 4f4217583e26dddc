package command

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/rank"
)

// The limits are Redis's defaults.
const (
	// SlowLogEntries is how many entries a SlowLog keeps.
	SlowLogEntries              = 128
	slowLogWords, slowWordBytes = 32, 128
)

// SlowLog keeps the latest commands that took long. It is safe for concurrent use, and its zero value is ready.
type SlowLog struct {
	mu      rank.Mutex[rank.Leaf]
	entries []slowEntry // newest first
	added   uint64
}

type slowEntry struct {
	id         uint64
	at         time.Time
	took       time.Duration
	words      []string
	addr, name string
	why        Why
}

// Why says where a slow command went, and what it waited for.
type Why struct {
	Partition int    // or -1
	Node      string // on a gateway, the address of the node that it waited for
	Cause     string
	// The parts of its time: before it could start, then until it was last sent, and then until its answer.
	Held, Queued, OnNode time.Duration
}

// Ran is the Why of a command that this node has taken so long to run.
func Ran(partition int, took time.Duration) Why {
	return Why{Partition: partition, Cause: "running", OnNode: took}
}

func (y *Why) write(out *resp.Writer) {
	number := func(name string, n int64) {
		out.BulkString(name)
		out.Int(n)
	}
	out.Map(6)
	number("partition", int64(y.Partition))
	for _, word := range [...]string{"node", y.Node, "cause", y.Cause} {
		out.BulkString(word)
	}
	number("held-us", y.Held.Microseconds())
	number("queued-us", y.Queued.Microseconds())
	number("node-us", y.OnNode.Microseconds())
}

// Add notes a command that has just run for so long, on no one partition.
func (l *SlowLog) Add(now time.Time, took time.Duration, by *Client, words []string) {
	l.AddWhy(now, took, by, words, Ran(-1, took))
}

// AddWhy notes any command that has just ended, and returns its entry's id.
func (l *SlowLog) AddWhy(now time.Time, took time.Duration, by *Client, words []string, why Why) (id uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := slowEntry{l.added, now, took, words, by.Addr, by.Labels().Name, why}
	l.entries, l.added = slices.Insert(l.entries[:min(len(l.entries), SlowLogEntries-1)], 0, e), l.added+1
	return e.id
}

// Amend gives an entry a better cause and node, if it is still kept. Either may be "", for no change.
func (l *SlowLog) Amend(id uint64, cause, node string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if age := l.added - 1 - id; age < uint64(len(l.entries)) {
		why := &l.entries[age].why
		why.Cause, why.Node = cmp.Or(cause, why.Cause), cmp.Or(node, why.Node)
	}
}

// Added counts the entries that there have ever been.
func (l *SlowLog) Added() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.added
}

// Abridge returns a command as the slow log shows it.
func Abridge(args [][]byte) []string {
	if len(args) > slowLogWords {
		return AbridgeStart(args[:slowLogWords-1], len(args))
	}
	return AbridgeStart(args, len(args))
}

// AbridgeStart is Abridge, given only the start of so many arguments.
func AbridgeStart(start [][]byte, all int) (words []string) {
	for _, arg := range start {
		word := string(arg[:min(len(arg), slowWordBytes)])
		if more := len(arg) - len(word); more > 0 {
			word += fmt.Sprintf("... (%d more bytes)", more)
		}
		words = append(words, word)
	}
	if more := all - len(start); more > 0 {
		words = append(words, fmt.Sprintf("... (%d more arguments)", more))
	}
	return words
}

// AbridgeTransaction returns EXEC, followed by each command's name and first key.
// It leaves out the other arguments, since those of an AUTH are a password.
func AbridgeTransaction(commands [][][]byte) []string {
	args := [][]byte{[]byte("EXEC")}
	for _, words := range commands {
		spec, _ := Lookup(words)
		if args = append(args, words[0]); spec.FirstKey(words) != nil {
			args = append(args, spec.FirstKey(words))
		}
	}
	return Abridge(args)
}

func (l *SlowLog) latest() []slowEntry {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.entries)
}

func slowLogGet(c *Call) {
	count, args := int64(10), c.Args
	tellsWhy := len(args) > 2 && Is(args[len(args)-1], "why")
	if tellsWhy {
		args = args[:len(args)-1]
	}
	if len(args) > 3 {
		c.fail("ERR unknown subcommand or wrong number of arguments for '" + clip(c.Args[1], 128) + "'. Try SLOWLOG HELP.")
		return
	}
	if len(args) == 3 {
		var ok bool
		if count, ok = c.atLeast(c.Args[2], -1, "ERR count should be greater than or equal to -1"); !ok {
			return
		}
	}
	entries := c.Server.SlowLog().latest()
	if count >= 0 {
		entries = entries[:min(int64(len(entries)), count)]
	}
	c.Out.Array(len(entries))
	for _, e := range entries {
		if tellsWhy {
			c.Out.Array(7)
		} else {
			c.Out.Array(6) // some clients cannot read more
		}
		c.Out.Int(int64(e.id))
		c.Out.Int(e.at.Unix())
		c.Out.Int(e.took.Microseconds())
		c.Out.Strings(e.words...)
		c.Out.BulkString(e.addr)
		if c.Out.BulkString(e.name); tellsWhy {
			e.why.write(c.Out)
		}
	}
}

func slowLogLen(c *Call) { c.count(len(c.Server.SlowLog().latest())) }

func slowLogReset(c *Call) {
	l := c.Server.SlowLog()
	l.mu.Lock()
	l.entries = nil
	l.mu.Unlock()
	c.Out.OK()
}
