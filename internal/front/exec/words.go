package exec

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Words reads a command's arguments in order, and keeps the first thing wrong with them.
type Words struct {
	Rest [][]byte
	Why  string
}

// Fail notes an error, unless there has been one.
func (w *Words) Fail(why string) {
	if w.Why == "" {
		w.Why = why
	}
}

// More reports whether there are words left, and no error.
func (w *Words) More() bool { return len(w.Rest) > 0 && w.Why == "" }

// Next reads a word.
func (w *Words) Next() (word []byte) {
	if len(w.Rest) == 0 {
		w.Fail(command.ErrTextSyntax)
		return nil
	}
	word, w.Rest = w.Rest[0], w.Rest[1:]
	return word
}

// Number reads an integer that is not negative.
func (w *Words) Number() uint64 {
	n, ok := resp.ParseInt(w.Next())
	if !ok || n < 0 {
		w.Fail(command.ErrTextNotInteger)
	}
	return uint64(n)
}

// Branch reads the id of a branch or a history.
func (w *Words) Branch() record.BranchID {
	id, err := record.ParseBranchID(string(w.Next()))
	if err != nil {
		w.Fail("ERR an id has 16 hexadecimal digits")
	}
	return id
}

// Targeter is a connection that serves commands which name a partition.
type Targeter interface {
	// Target returns this node's copy of partition p, for a command whose words have all been read. If there is none, or
	// the words are wrong, it parks or refuses the command, and reports whether that is done with.
	Target(p uint64, w *Words) (c *partition.Copy, slot int, done bool)
	// TurnAway does the same to a command that a verdict does not let run, and AwaitMap on a node with no map.
	TurnAway(v partition.Verdict, p record.PartitionID, slot int) (done bool)
	AwaitMap() (done bool)
}
