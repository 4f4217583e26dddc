package command

import (
	"slices"

	"example.com/baton/internal/front/resp"
)

// Stride returns how many arguments each key has, if the command treats each key by itself. Otherwise it returns 0.
func (s *Spec) Stride() int {
	switch s.Name {
	case "mset":
		return 2
	case "mget", "del", "unlink", "exists", "touch":
		return 1
	}
	return 0
}

// Pieces is a command with a Stride, as several that each have some of its keys.
type Pieces struct {
	Commands [][][]byte
	pieceOf  []int // for each key
}

// Split puts the keys that have the same site in one piece. The arguments must be a whole number of strides.
func Split[Site comparable](s *Spec, args [][]byte, siteOf func(key []byte) Site) (p Pieces) {
	pieceAt := map[Site]int{}
	for words := range slices.Chunk(args[1:], s.Stride()) {
		site := siteOf(words[0])
		i, known := pieceAt[site]
		if !known {
			i, p.Commands = len(p.Commands), append(p.Commands, [][]byte{args[0]})
			pieceAt[site] = i
		}
		p.Commands[i], p.pieceOf = append(p.Commands[i], words...), append(p.pieceOf, i)
	}
	return p
}

// Join writes the command's reply, and uses up those to its pieces.
func (p *Pieces) Join(w *resp.Writer, replies [][]byte) {
	var head resp.Element
	var sum int64
	for i, reply := range replies {
		if head, replies[i], _ = resp.CutElement(reply); head.Kind == '-' {
			w.Raw(reply)
			return
		}
		n, _ := resp.ParseInt(head.Text)
		sum += n
	}
	switch head.Kind {
	case ':':
		w.Int(sum)
	case '*':
		w.Array(len(p.pieceOf))
		for _, i := range p.pieceOf {
			var value []byte
			value, replies[i], _ = resp.CutReply(replies[i])
			w.Raw(value)
		}
	default:
		w.OK()
	}
}
