package command

import (
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// maxLCSCells bounds the product of the two lengths, and so LCS's time and memory.
const maxLCSCells = resp.MaxValueBytes / 4

func lcsSize(c *Call) int {
	return min(c.Tx.Get(c.Args[1]).Len()*c.Tx.Get(c.Args[2]).Len(), maxLCSCells) / 32
}

func lcs(c *Call) {
	a, errA := c.Tx.GetAs(c.Args[1], record.String)
	b, errB := c.Tx.GetAs(c.Args[2], record.String)
	if errA != nil || errB != nil {
		c.fail("ERR The specified keys must contain string values")
		return
	}
	var indexes, onlyLength, withLengths bool
	var shortest int64
	for args := c.Args[3:]; len(args) > 0; args = args[1:] {
		ok := true
		switch {
		case Is(args[0], "idx"):
			indexes = true
		case Is(args[0], "len"):
			onlyLength = true
		case Is(args[0], "withmatchlen"):
			withLengths = true
		case Is(args[0], "minmatchlen") && len(args) > 1:
			args = args[1:]
			shortest, ok = c.integer(args[0])
		default:
			ok = c.fail(ErrTextSyntax)
		}
		if !ok {
			return
		}
	}
	if indexes && onlyLength {
		c.fail("ERR If you want both the length and indexes, please just use IDX.")
		return
	}
	if (a.Len()+1)*(b.Len()+1) > maxLCSCells {
		c.fail("ERR Insufficient memory, transient memory for LCS exceeds proto-max-bulk-len")
		return
	}
	common, runs := longestCommon(a.Bytes(), b.Bytes())
	switch w := c.Out; {
	case onlyLength:
		c.count(len(common))
	case !indexes:
		w.Bulk(common)
	default:
		w.Map(2)
		w.BulkString("matches")
		start, n := len(w.Buf), 0
		for _, run := range runs {
			if int64(run.length) >= shortest {
				run.write(w, withLengths)
				n++
			}
		}
		w.InsertArray(start, n)
		intField(w, "len", len(common))
	}
}

// commonRun is bytes that are adjacent in both strings.
type commonRun struct{ inA, inB, length int }

func (r commonRun) write(w *resp.Writer, withLength bool) {
	if withLength {
		w.Array(3)
	} else {
		w.Array(2)
	}
	for _, start := range [...]int{r.inA, r.inB} {
		w.Array(2)
		w.Int(int64(start))
		w.Int(int64(start + r.length - 1))
	}
	if withLength {
		w.Int(int64(r.length))
	}
}

// longestCommon returns a longest common subsequence and its runs, last first.
func longestCommon(a, b []byte) (common []byte, runs []commonRun) {
	width := len(b) + 1
	best := make([]uint16, (len(a)+1)*width) // for a[:i] and b[:j], at i*width+j
	for i := range a {
		above, row := best[i*width:], best[(i+1)*width:]
		for j := range b {
			if a[i] == b[j] {
				row[j+1] = above[j] + 1
			} else {
				row[j+1] = max(above[j+1], row[j])
			}
		}
	}
	common = make([]byte, best[len(best)-1])
	for i, j := len(a), len(b); i > 0 && j > 0; {
		switch {
		case a[i-1] == b[j-1]:
			common[best[i*width+j]-1] = a[i-1]
			if n := len(runs); n == 0 || runs[n-1].inA != i || runs[n-1].inB != j {
				runs = append(runs, commonRun{})
			}
			i, j = i-1, j-1
			runs[len(runs)-1] = commonRun{i, j, runs[len(runs)-1].length + 1}
		case best[(i-1)*width+j] > best[i*width+j-1]:
			i--
		default:
			j--
		}
	}
	return common, runs
}
