package tagged

import (
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/store"
)

// handBackForLoan also lists the requests behind it that would wait too. Its gateway would otherwise learn of them one by
// one, and a crowd on a lent key would keep the partition's other keys from everybody.
func (tr *track) handBackForLoan() {
	keys := make([][][]byte, len(tr.queue))
	for i := range tr.queue {
		keys[i] = tr.queue[i].keys()
	}
	var tags []uint64
	tr.copy.Loans().Visit(&tr.Request, func(v partition.Active) {
		for i := range keys {
			if anyLent(keys[i], v.Held()) {
				tags = append(tags, tr.queue[i].Tag)
			}
		}
	})
	tr.handBack(once.OnLoan)
	tr.Out.Buf = once.AppendWaiting(tr.Out.Buf, tags)
}

func anyLent(keys [][]byte, held store.Held) bool {
	return slices.ContainsFunc(keys, func(key []byte) bool { return held[string(key)] != 0 })
}

// keys returns those that the request names.
func (r *taggedRequest) keys() (keys [][]byte) {
	if r.Verb == once.Wait {
		return r.args[1:]
	}
	for words, rest, ok := once.CutCommand(r.args); ok; words, rest, ok = once.CutCommand(rest) {
		spec, _ := command.Lookup(words)
		if spec == nil || spec.Scope != command.Keyed && spec.Scope != command.Script {
			continue
		}
		if _, why := spec.Slot(0, words); why == "" {
			keys = slices.AppendSeq(keys, spec.Keys(words))
		}
	}
	return keys
}
