package gateway

import (
	"bytes"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

const (
	// maxGatheredBytes is a node's limit on one reply.
	maxGatheredBytes = 64 << 20
	errReplyTooLong  = "ERR the reply would be larger than 64 MiB"
)

// spreads lists the commands whose keys may span slots. Each gives the merger for parts that have the keys at these places.
var spreads = map[string]func(places [][]int, keys int) merger{
	"mget":   func(places [][]int, keys int) merger { return &values{places: places, values: make([][]byte, keys)} },
	"mset":   func([][]int, int) merger { return allOK{} },
	"del":    newSum,
	"unlink": newSum,
	"exists": newSum,
	"touch":  newSum,
}

// strideOf returns how many arguments each key has.
func strideOf(spec *command.Spec) int {
	if spec.Name == "mset" {
		return 2
	}
	return 1
}

// fullQueueOf returns one whose window has no room for a part of a command across slots, and that part's weight.
// Otherwise it returns nil and the weight of all. One turn admits them all, or some window might always be full.
func (c *client) fullQueueOf(st *step) (_ *queue, total int) {
	w, stride := c.worker, strideOf(st.spec)
	admitted := w.turns.client == c && w.turns.left > 0 && w.turns.from != &w.turns.line
	for i := 1; i+stride <= len(st.args); i += stride {
		slot := resp.Slot(st.args[i])
		q, weight := c.account.queueFor(slot), w.weigh(kindOf(slot, st.spec.Write), len(st.args[i+stride-1]))
		if !admitted && w.isFull(q.windowFor(weight, false)) {
			return q, weight
		}
		total += weight
	}
	return nil, total
}

// spread runs a command as one request for each slot.
func (c *client) spread(st *step) {
	stride := strideOf(st.spec)
	if (len(st.args)-1)%stride != 0 {
		c.out.Error(command.WrongArity(st.spec.Name))
		return
	}
	var (
		partOf   = map[int]int{} // by slot
		commands [][][]byte
		places   [][]int
	)
	keys := (len(st.args) - 1) / stride
	for place := range keys {
		words := st.args[1+place*stride:][:stride]
		slot := resp.Slot(words[0])
		i, known := partOf[slot]
		if !known {
			i, commands, places = len(commands), append(commands, [][]byte{st.args[0]}), append(places, nil)
			partOf[slot] = i
		}
		commands[i], places[i] = append(commands[i], words...), append(places[i], place)
	}
	why := c.unreachable()
	for _, args := range commands {
		if _, badKeys := st.spec.Slot(0, args); badKeys != "" {
			why = badKeys
		} else if !fits(args) {
			why = errTooLarge
		}
	}
	if why != "" {
		c.refuse(why)
		return
	}
	g := c.newGather(st.spec.Write, maxPending, spreads[st.spec.Name](places, keys))
	if !st.spec.Write && c.reads == 0 && !c.sparesTrail() && c.paysForRead(false) {
		g.whole.verb, g.whole.onlyReads = once.Write, true
	}
	for _, args := range commands {
		slot := resp.Slot(args[1])
		r := g.addPart(c.account.queueFor(slot), args)
		r.kind = kindOf(slot, st.spec.Write)
		r.weight = c.worker.weigh(r.kind, len(r.buf))
	}
	g.start()
}

// fits reports whether a command is sure to be within a tagged request's limits.
func fits(args [][]byte) bool {
	const framingBytes = len("$16777216\r\n\r\n")
	size := framingBytes * 2
	for _, arg := range args {
		size += len(arg) + framingBytes
	}
	return size <= once.MaxBytes && len(args) < once.MaxArgs
}

type allOK struct{}

func (allOK) add(*gather, int, []byte) bool { return true }
func (allOK) finish(w *resp.Writer)         { w.OK() }

type sum struct{ total int64 }

func newSum([][]int, int) merger { return new(sum) }

func (s *sum) add(_ *gather, _ int, reply []byte) bool {
	e, _, _ := resp.CutElement(reply)
	n, _ := resp.ParseInt(e.Text)
	s.total += n
	return true
}

func (s *sum) finish(w *resp.Writer) { w.Int(s.total) }

// values puts MGET's values back in the order of their keys.
type values struct {
	places  [][]int
	values  [][]byte
	tooLong bool
}

func (v *values) add(g *gather, part int, reply []byte) bool {
	if v.tooLong = v.tooLong || !g.hold(len(reply)); v.tooLong {
		return false
	}
	_, rest, _ := resp.CutElement(bytes.Clone(reply))
	for _, place := range v.places[part] {
		v.values[place], rest, _ = resp.CutReply(rest)
	}
	return true
}

func (v *values) finish(w *resp.Writer) {
	if v.tooLong {
		w.Error(errReplyTooLong)
		return
	}
	w.Array(len(v.values))
	for _, value := range v.values {
		w.Raw(value)
	}
}
