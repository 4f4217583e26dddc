package command

import (
	"fmt"
	"slices"
	"time"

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
}

// Add notes a command that has just ended.
func (l *SlowLog) Add(now time.Time, took time.Duration, by *Client, words []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := slowEntry{l.added, now, took, words, by.Addr, by.Labels().Name}
	l.entries, l.added = slices.Insert(l.entries[:min(len(l.entries), SlowLogEntries-1)], 0, e), l.added+1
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
	count := int64(10)
	if len(c.Args) > 3 {
		c.fail("ERR unknown subcommand or wrong number of arguments for '" + clip(c.Args[1], 128) + "'. Try SLOWLOG HELP.")
		return
	}
	if len(c.Args) == 3 {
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
		c.Out.Array(6)
		c.Out.Int(int64(e.id))
		c.Out.Int(e.at.Unix())
		c.Out.Int(e.took.Microseconds())
		c.Out.Strings(e.words...)
		c.Out.BulkString(e.addr)
		c.Out.BulkString(e.name)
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
