package session

import (
	"example.com/baton/internal/command"
	"example.com/baton/internal/partition"
	"example.com/baton/internal/resp"
)

// recordOverheadBytes is about what a command's record holds beyond its request.
const recordOverheadBytes = 32

// scout reads ahead in a pipeline, so that its commands' cache misses overlap. It only guesses:
// whatever it finds, each request is parsed again and checked when its turn comes.
type scout struct {
	parser resp.Parser
	visits []partition.Visit
}

// scout prepares the first few requests of the input, and returns how many it has passed.
func (s *session) scout(in []byte) (requests int) {
	k, sc := s.Keeper(), &s.worker.scout
	if k == nil || s.client.Rights == 0 {
		return partition.GroupSize
	}
	for in = in[:min(len(in), smallBytes)]; requests < partition.GroupSize; requests++ {
		args, size, _ := sc.parser.Parse(in)
		if size == 0 {
			sc.parser.Reset()
			break
		}
		if in = in[size:]; len(args) < 2 {
			continue
		}
		spec, _ := command.Lookup(args)
		key := spec.FirstKey(args)
		if key == nil {
			continue
		}
		v := partition.Visit{Copy: k.Copies.Peek(k.Env.Settings.PartitionOf(resp.Slot(key))), Key: key}
		if spec.Write || spec.Scope == command.Script {
			v.Bytes = size + recordOverheadBytes
		}
		v.Copy.Prefetch()
		sc.visits = append(sc.visits, v)
	}
	partition.Prepare(sc.visits)
	clear(sc.visits)
	sc.visits = sc.visits[:0]
	return max(1, requests)
}
