package tagged

import (
	"cmp"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/replica/partition"
)

// ErrRevoked refuses a command on a connection that is Revoked.
const ErrRevoked = "NOPERM The password that this connection logged in with has been removed"

// admit returns the error that refuses a command of a tagged request, or "".
func (tr *track) admit(spec *command.Spec, args [][]byte) (why string) {
	if tr.link.conn.Revoked() {
		return ErrRevoked
	}
	return tr.Client.Readmit(spec, args)
}

// assemble makes a job of a request's commands, or returns the error that is their reply.
func (tr *track) assemble(j *exec.Job, args [][]byte) (failure string) {
	tr.steps = tr.steps[:0]
	for len(args) > 0 {
		var words [][]byte
		words, args, _ = once.CutCommand(args)
		if j.Exec && len(args) == 0 {
			if failure != "" {
				return failure
			}
			if !command.Is(words[0], "exec") {
				return command.ErrTextSyntax
			}
			failure = tr.addWatches(j, words[1:])
			break
		}
		if len(args) > 0 && !j.Exec {
			if j.Exec = true; len(words) > 1 || !command.Is(words[0], "multi") {
				return command.ErrTextSyntax
			}
			continue
		}
		if why := tr.addStep(j, words); why != "" && !j.Exec || why == command.ErrTextCrossSlot || why == errElsewhere {
			failure = cmp.Or(failure, why)
		} else if why != "" {
			failure = command.ErrTextExecAbort
		}
	}
	if j.Steps = tr.steps; j.Slot < 0 && (len(j.Steps) != 1 || j.Steps[0].Spec.Scope != command.Sweep) {
		j.Slot = tr.firstSlot
	}
	return failure
}

func (tr *track) addStep(j *exec.Job, args [][]byte) (why string) {
	spec, why := tr.Client.Lookup(args)
	if spec == nil {
		return why
	}
	st := exec.Step{Spec: spec, Args: args}
	switch why = tr.admit(spec, args); {
	case why != "":
		tr.Call.NoteRefusal(spec, args, why, command.ContextOf(j.Exec))
	case tr.header.Verb == once.Post:
		if !spec.Publishes() || j.Exec {
			why = errNotTagged
		}
	case spec.Write && tr.header.Verb != once.Write:
		why = errReadOnly
	case spec.Scope == command.Keyed || spec.Scope == command.Script:
		if j.Slot, why = tr.slotOf(spec, args, j.Slot); j.Exec && why != command.ErrTextCrossSlot && why != errElsewhere {
			st.BadKeys, why = why, ""
		}
	case spec.Scope == command.Sweep && !j.Exec && tr.sentAs != once.Across && tr.header.Verb != once.Peek && spec.Write == (tr.header.Verb == once.Write):
		tr.Call.NotePart(spec)
	case spec.Scope == command.Local && !spec.NoScript && !tr.Client.Leaves(args):
	case spec.Name == "unwatch" && j.Exec, spec.Waits() && !j.Exec:
	default:
		why = errNotTagged
	}
	tr.steps = append(tr.steps, st)
	return why
}

// slotOf returns the slot of a command's keys, which must be the one so far unless that is -1.
func (tr *track) slotOf(spec *command.Spec, args [][]byte, soFar int) (slot int, why string) {
	switch slot, why = spec.Slot(tr.Client.Database(), args); {
	case tr.sentAs == once.Across && (why == "" || why == command.ErrTextCrossSlot):
		return soFar, ""
	case why != "" || slot < 0:
		return soFar, why
	case soFar >= 0 && !partmap.Together(slot, soFar):
		return soFar, command.ErrTextCrossSlot
	case tr.Env.Keeper().Env.Settings.PartitionOf(slot) != tr.copy.ID():
		return soFar, errElsewhere
	}
	return slot, ""
}

func (tr *track) addWatches(j *exec.Job, names [][]byte) (why string) {
	for _, arg := range names {
		name, ok := once.Number(arg)
		switch w, known := tr.watches[name]; {
		case !ok:
			return command.ErrTextNotInteger
		case !known || w.waiter != nil:
			j.Watches = append(j.Watches, partition.Watch{}) // which counts as changed
		case j.Slot >= 0 && !partmap.Together(j.Slot, w.slot):
			return command.ErrTextCrossSlot
		case len(j.Watches) > once.MaxWatches:
			return command.ErrTextSyntax // it repeats names
		default:
			j.Slot, j.Watches = w.slot, append(j.Watches, w.keys...)
		}
	}
	return ""
}
