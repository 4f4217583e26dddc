package tagged

import (
	"unsafe"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Reader takes a link's reads and writes straight from its input, a group at a time: it parses them all, asks for the
// memory that they will need, and then runs them. They pass none of a direct client's checks.
//
// It stops at anything else: a rarer verb, an untagged command, or a request that is long, incomplete or malformed. The
// link's session takes that one. A worker's links share one Reader.
type Reader struct {
	parser   resp.Parser
	requests []request
	visits   []partition.Visit
}

// request has been parsed, and is still in the input.
type request struct {
	once.Header
	args [][]byte
	size int
}

// writeSpec stands for all the verbs that a Reader takes, which need the same rights.
var writeSpec, _ = command.Lookup(append([][]byte{[]byte(once.Write.String())}, make([][]byte, once.Write.HeaderArgs()-1)...))

// Read runs up to so many requests from the start of a link's input, and says how many it took, and how many bytes.
func (rd *Reader) Read(ln *Link, in []byte, most int) (requests, bytes int) {
	defer rd.drop()
	rd.parse(ln, in[:min(len(in), exec.SmallBytes)], most)
	if len(rd.requests) == 0 || ln.x.Client.Admit(writeSpec, nil) != "" {
		return 0, 0
	}
	partition.Prepare(rd.visits)
	for ; requests < len(rd.requests) && ln.HasRoom() && ln.conn.TakesAnswers(); requests++ {
		r := &rd.requests[requests]
		ln.Submit(&r.Header, r.args)
		bytes += r.size
	}
	return requests, bytes
}

// drop lets go of the input.
func (rd *Reader) drop() {
	_, _, _ = rd.parser.Parse(nil)
	clear(rd.requests)
	clear(rd.visits)
	rd.requests, rd.visits = rd.requests[:0], rd.visits[:0]
}

func (rd *Reader) parse(ln *Link, in []byte, most int) {
	partitions := ln.x.Env.Keeper().Copies.Partitions()
	for rd.parser.Limits = resp.Default; len(rd.requests) < most; {
		var r request
		r.args, r.size = rd.parser.ParseNext(in)
		if len(r.args) == 0 || !r.cutHeader() || r.Partition >= partitions {
			return
		}
		rd.requests, in = append(rd.requests, r), in[r.size:]
		rd.foresee(ln, &r)
	}
}

// cutHeader reports whether the request is one for a Reader.
func (r *request) cutHeader() (ok bool) {
	for _, r.Verb = range [...]once.Verb{once.Read, once.Write, once.Peek, once.Mail} {
		if string(r.args[0]) == r.String() {
			r.args, ok = r.Cut(r.args)
			return ok && wellFormed(r.Verb, r.args)
		}
	}
	return false
}

// foresee notes the memory that a request's first command will need.
func (rd *Reader) foresee(ln *Link, r *request) {
	tr := ln.tracks.find(record.PartitionID(r.Partition))
	words, rest, ok := once.CutCommand(r.args)
	if len(rest) > 0 { // it is MULTI
		words, _, ok = once.CutCommand(rest)
	}
	if tr == nil || !ok {
		return
	}
	spec, _ := command.Lookup(words)
	v := partition.Visit{Key: spec.FirstKey(words), ID: record.RequestID(r.ID)}
	if v.Copy, _ = ln.x.Env.Keeper().Copies.Find(record.PartitionID(r.Partition)); v.Key == nil {
		return
	}
	if v.ID != 0 {
		v.Bytes = r.size + partition.RecordOverheadBytes
	}
	v.Prefetch()
	prefetch.Write(tr, int(unsafe.Sizeof(*tr)))
	rd.visits = append(rd.visits, v)
}
