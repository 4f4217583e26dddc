package changestest

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"strconv"

	"example.com/baton/changes"
)

// A refusal is an error reply.
type refusal string

func readCommand(in *bufio.Reader) ([]string, error) {
	var count, size int
	if _, err := fmt.Fscanf(in, "*%d\r\n", &count); err != nil {
		return nil, err
	}
	args := make([]string, count)
	for i := range args {
		if _, err := fmt.Fscanf(in, "$%d\r\n", &size); err != nil {
			return nil, err
		}
		arg := make([]byte, size+2)
		if _, err := io.ReadFull(in, arg); err != nil {
			return nil, err
		}
		args[i] = string(arg[:size])
	}
	return args, nil
}

func appendReply(b []byte, reply any) []byte {
	header := func(marker byte, n int) []byte {
		return append(strconv.AppendInt(append(b, marker), int64(n), 10), "\r\n"...)
	}
	switch v := reply.(type) {
	case nil:
		return header('$', -1)
	case refusal:
		return fmt.Appendf(b, "-%s\r\n", v)
	case int, int64, uint64:
		return fmt.Appendf(b, ":%d\r\n", v)
	case bool:
		if v {
			return header(':', 1)
		}
		return header(':', 0)
	case []byte:
		if v == nil {
			return header('$', -1)
		}
		return append(append(header('$', len(v)), v...), "\r\n"...)
	case []any:
		b = header('*', len(v))
		for _, item := range v {
			b = appendReply(b, item)
		}
		return b
	}
	return appendReply(b, fmt.Append([]byte{}, reply))
}

// Pack gives a change the packed form of docs/streams.md. It knows the first six ops.
func Pack(c changes.Change) (b []byte) {
	for _, n := range []uint64{c.Seq, uint64(c.DeadlineMs), uint64(c.TimeMs)} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	if b = append(binary.LittleEndian.AppendUint32(b, uint32(len(c.Key))), byte(c.Op), byte(c.Type), 0); c.Last {
		b[len(b)-1] = 1
	}
	b = append(append(b, c.Key...), c.Value...)
	sized := func(size int, text []byte) { b = append(binary.AppendUvarint(b, uint64(size)), text...) }
	if c.Op == changes.OpPatch && c.Type == changes.TypeList {
		sized(c.Index, nil)
		sized(c.Remove, nil)
	}
	for _, element := range c.Elements {
		sized(len(element), element)
	}
	for _, m := range c.Members {
		if sized(len(m.Name), m.Name); m.Value == nil {
			sized(0, nil)
		} else {
			sized(len(m.Value)+1, m.Value)
		}
	}
	return b
}

func number(arg string) uint64 {
	n, _ := strconv.ParseUint(arg, 10, 64)
	return n
}

func id(arg string) changes.ID {
	n, _ := strconv.ParseUint(arg, 16, 64)
	return changes.ID(n)
}
