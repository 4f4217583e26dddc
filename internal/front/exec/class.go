package exec

import (
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
)

// largeLinkTime is how long after it came a link's large write still waits for earlier ones to leave memory.
const largeLinkTime = 250 * time.Millisecond

var limitErrors = [...]string{
	admit.Memory:  command.ErrTextOutOfMemory + " A node is full: delete keys, raise its memory-limit or add nodes.",
	admit.Disk:    command.ErrTextDiskFull,
	admit.History: "OOM command not allowed when the history is full of changes that a named consumer has not read.",
}

// limitError is the reply to a write that a limit refuses, or empty if there is none.
func limitError(t *partition.Txn) string {
	if t.Full == admit.Memory && t.AtOwnLimit() {
		return command.ErrTextOutOfMemory + " This database is at its limit: delete keys, or use baton limit to raise it or to evict."
	}
	return limitErrors[t.Full]
}

// ClassOf returns a command's class. A job has the highest of its commands'.
func ClassOf(s *command.Spec) admit.Class {
	switch {
	case !s.Write:
		return admit.Read
	case s.Grows && s.Scope == command.Keyed:
		return admit.Grow
	case s.Grows, s.Publishes(), s.Scope == command.Script:
		return admit.MayGrow
	case s.Scope == command.Sweep, s.Name == "del", s.Name == "unlink":
		return admit.Delete
	}
	return admit.Change
}

// classify returns a job's class, and whether it is plain enough to run under its partition's lock.
func (x *Executor) classify(j *Job) (class admit.Class, plain bool) {
	switch {
	case j.Numbered != nil: // it logs its outcome
		class = admit.Delete
	case x.Op.expires: // for one wait, after which its keys may have been due for long enough to need no record
		class, x.Op.expires = admit.ExpiringRead, false
	}
	if plain = true; j.Part != nil {
		class = max(class, j.Part.Class())
	}
	for _, st := range j.Steps {
		class = max(class, ClassOf(st.Spec))
		plain = plain && st.Spec.RunsUnderLock()
	}
	if j.Owed {
		class = min(class, admit.Delete)
	}
	return class, plain
}

// mayBeBrief reports whether a job that is not plain would be so but for a few scripts with short arguments.
func (j *Job) mayBeBrief() bool {
	const mostScripts = 4
	for _, st := range j.Steps {
		if st.Spec.Scope == command.Script && ArgBytes(st.Args) > SmallBytes || st.Spec.Scope != command.Script && !st.Spec.RunsUnderLock() {
			return false
		}
	}
	return j.Part == nil && j.scripts() <= mostScripts
}

// yieldOf says for which records a job should wait to leave memory. On a link other clients wait behind it, so there it
// waits only briefly, unless both it and those records are huge.
func (x *Executor) yieldOf(j *Job, class admit.Class) admit.Yield {
	if class != admit.MayGrow && class != admit.Grow {
		return admit.ToNothing
	}
	bytes := 0
	for _, st := range j.Steps {
		bytes += ArgBytes(st.Args)
	}
	switch {
	case bytes <= partition.LargeBytes && !x.Op.Slow:
		return admit.ToNothing
	case !j.Tagged, !x.Op.Slow && x.Request.Now.Sub(x.Op.Since) < largeLinkTime:
		return admit.ToLarge
	case bytes > partition.HugeBytes:
		return admit.ToHuge
	}
	return admit.ToNothing
}
