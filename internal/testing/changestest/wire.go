package changestest

import (
	"bufio"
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

func encodeChange(c changes.Change) []any {
	var value any = c.Value
	var items []any
	if c.Op == changes.OpPatch && c.Type == changes.TypeList {
		items = append(items, c.Index, c.Remove)
	}
	for _, element := range c.Elements {
		items = append(items, element)
	}
	for _, m := range c.Members {
		items = append(items, m.Name, m.Value)
	}
	if items != nil {
		value = items
	}
	return []any{c.Seq, c.Op, string(c.Key), c.Type, value, c.DeadlineMs, c.TimeMs, c.Last}
}

func number(arg string) uint64 {
	n, _ := strconv.ParseUint(arg, 10, 64)
	return n
}

func id(arg string) changes.ID {
	n, _ := strconv.ParseUint(arg, 16, 64)
	return changes.ID(n)
}
