package across

// A bare LMOVE, RPOPLPUSH or SMOVE takes one element, so its source need not travel. With the destination at the home,
// the lender tries only the removal. The home then runs the real command on a stand-in, which is a key of the source's
// type with just that element. If the command changes the stand-in, the removal is the lender's share.

import (
	"bytes"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// removalOf returns the steps for the source's lender to try, or nil if the job is no such move.
func removalOf(j *exec.Job) []exec.Step {
	if j.Exec || len(j.Steps) != 1 || j.Steps[0].BadKeys != "" {
		return nil
	}
	switch name, args := j.Steps[0].Spec.Name, j.Steps[0].Args; {
	case name == "smove":
		return []exec.Step{stepOf("type", args[1]), stepOf("srem", args[1], args[3])}
	case name == "lmove" && command.Is(args[3], "left"):
		return []exec.Step{stepOf("type", args[1]), stepOf("lpop", args[1])}
	case name == "lmove", name == "rpoplpush":
		return []exec.Step{stepOf("type", args[1]), stepOf("rpop", args[1])}
	}
	return nil
}

// stepOf returns one that is only to be sent.
func stepOf(name string, args ...[]byte) exec.Step {
	return exec.Step{Args: append([][]byte{[]byte(name)}, args...)}
}

func (s *share) hasDestination(move exec.Step) bool {
	return slices.ContainsFunc(s.keys, func(key []byte) bool { return bytes.Equal(key, move.Args[2]) })
}

// standIn returns the change that makes one, given the replies to the removal.
func standIn(move exec.Step, replies []byte) []byte {
	var parts [3]resp.Element // the array, the type, and what was removed
	for i := range parts {
		parts[i], replies, _ = resp.CutElement(replies)
	}
	c, ofSets := record.Change{Op: record.Put, Type: record.String, Key: move.Args[1]}, move.Spec.Name == "smove"
	switch typ, removed := string(parts[1].Text), parts[2].Text; {
	case typ == record.None.String():
		return nil
	case typ == record.List.String() && !ofSets:
		c.Type, c.Value = record.List, record.AppendElement(nil, removed)
	case typ == record.Set.String() && ofSets:
		member := move.Args[3]
		if string(removed) == "0" { // so any other member will do
			member = make([]byte, 1-min(len(member), 1))
		}
		c.Type, c.Value = record.Set, record.AppendMember(nil, record.Member{Name: member})
	}
	return c.Append(nil)
}
