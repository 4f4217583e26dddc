package tagged

import (
	"unsafe"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/replica/keeper"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// groupSize is how many requests a Reader takes at once.
const groupSize = 2 * partition.GroupSize

// Reader takes a link's reads and writes straight from its input, a group at a time: it parses them all, asks for the
// memory that they will need, and then runs them, most by the short way (plain.go).
//
// It stops at anything else: a rarer verb, an untagged command, or a request that is long, incomplete or malformed. The
// link's session takes that one. A worker's links share one Reader.
type Reader struct {
	requests [groupSize]request
	args     [16 * groupSize][]byte
	usedArgs int
	errands  []*partition.Errand

	plain    exec.Plain
	out      resp.Writer
	steps    []exec.Step
	numbered partition.Numbered
}

// request has been parsed, and is still in the input.
type request struct {
	once.Header
	tag   []byte   // in digits
	args  [][]byte // that follow the header
	size  int
	track *track // or nil
	// spec is that of its command, or of the first after MULTI. It is nil unless that is plain, and has a key and a track.
	spec *command.Spec
	// alone says that it has just that command.
	alone  bool
	errand partition.Errand
}

// writeSpec stands for all the verbs that a Reader takes, which need the same rights.
var writeSpec, _ = command.Lookup(append([][]byte{[]byte(once.Write.String())}, make([][]byte, once.Write.HeaderArgs()-1)...))

// Read runs a group of requests from the start of a link's input, and says how many it took, and how many bytes.
func (rd *Reader) Read(ln *Link, in []byte) (requests, bytes int) {
	group := rd.parse(ln, in[:min(len(in), exec.SmallBytes)])
	if len(group) > 0 && ln.x.Client.Admit(writeSpec, nil) == "" {
		partition.LookAhead(rd.errands)
		requests, bytes = rd.run(ln, group)
	}
	clear(rd.args[:rd.usedArgs]) // which would pin the input
	for i := range min(len(group)+1, groupSize) {
		r := &rd.requests[i]
		r.tag, r.track, r.errand.Key = nil, nil, nil
	}
	rd.usedArgs, rd.errands = 0, rd.errands[:0]
	return requests, bytes
}

func (rd *Reader) run(ln *Link, group []request) (requests, bytes int) {
	ln.mindClient()
	ln.mindCalm()
	rd.plain.Open(ln.x, &rd.out)
	short := rd.plain.IsOpen() && !ln.conn.Revoked()
	for general := 0; requests < len(group); requests++ {
		r := &group[requests]
		if bytes += r.size; short && r.spec != nil && rd.runShort(r) {
			continue
		}
		ln.Submit(&r.Header, r.args)
		general++ // each of which may take half a millisecond
		if !ln.HasRoom() || !ln.conn.TakesAnswers() || ln.x.TurnIsOver(general) {
			requests++
			break
		}
	}
	rd.plain.Close()
	return requests, bytes
}

func (rd *Reader) parse(ln *Link, in []byte) (group []request) {
	k := ln.x.Env.Keeper()
	for i := range rd.requests {
		r := &rd.requests[i]
		if !rd.cut(r, in) || r.Partition >= k.Copies.Partitions() || !r.findCommand() {
			return rd.requests[:i]
		}
		in = in[r.size:]
		rd.foresee(ln, k, r)
	}
	return rd.requests[:]
}

// cut reports whether the input starts with a whole request for a Reader.
func (rd *Reader) cut(r *request, in []byte) bool {
	var count, at int
	if r.tag, count, at = r.CutShort(in); at == 0 || count < 2 || rd.usedArgs+count > len(rd.args) {
		return false
	}
	r.args = rd.args[rd.usedArgs:][:count:count]
	rd.usedArgs += count
	r.size = resp.CutShortStrings(in, at, r.args)
	return r.size != 0
}

// findCommand sets the request's spec and key, and reports whether it is well formed.
func (r *request) findCommand() bool {
	words := r.args[1:]
	r.alone = len(r.args[0]) == 1 && len(words) <= 9 && int(r.args[0][0]-'0') == len(words) // as nearly all are
	if !r.alone {
		if !wellFormed(r.Verb, r.args) {
			return false
		}
		var rest [][]byte
		if words, rest, _ = once.CutCommand(r.args); len(rest) > 0 {
			words, _, _ = once.CutCommand(rest)
		}
		r.alone = len(rest) == 0
	}
	r.spec, _ = command.Lookup(words)
	if r.errand.Key = r.spec.FirstKey(words); r.errand.Key == nil || !exec.IsPlain(r.spec) {
		r.spec = nil
	}
	return true
}

// foresee starts to ask for the memory that a request will need.
func (rd *Reader) foresee(ln *Link, k *keeper.Keeper, r *request) {
	p, e := record.PartitionID(r.Partition), &r.errand
	if r.track = ln.tracks.find(p); r.track == nil || r.spec == nil {
		r.spec = nil
		return
	}
	e.Copy, _ = k.Copies.Find(p) // and not the track's, which may be far from the cache
	e.Reset()
	e.ID, e.Bytes, e.Shares = record.RequestID(r.ID), 0, r.Verb == once.Read && r.alone && r.spec.Glances()
	if e.Glances = e.Shares; r.Verb != once.Read {
		e.Bytes = r.size
	}
	e.Prefetch()
	prefetch.Write(r.track, int(unsafe.Offsetof(r.track.wake)))
	rd.errands = append(rd.errands, e)
}
