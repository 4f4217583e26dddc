package consume

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"example.com/baton/changes"
)

// A cursor is member[_part]...[.part]...-number, with the parts of a generation. A gateway of v0.4.0 refuses more than
// three behind dots. It takes the rest for a member that it does not know, so its client joins again.
const dottedParts = 3

func formatCursor(member string, generation changes.Generation, number uint64) string {
	parts := strings.Split(string(generation), ".")
	dotted := min(len(parts), dottedParts)
	return fmt.Sprintf("%s.%s-%d", strings.Join(append([]string{member}, parts[dotted:]...), "_"), strings.Join(parts[:dotted], "."), number)
}

func parseCursor(cursor string) (member string, _ changes.Generation, number uint64, _ error) {
	member, digits, _ := strings.Cut(cursor, "-")
	number, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || member == "" {
		return "", "", 0, errors.New("ERR invalid cursor")
	}
	member, generation, _ := strings.Cut(member, ".")
	member, rest, more := strings.Cut(member, "_")
	if more {
		generation += "." + strings.ReplaceAll(rest, "_", ".")
	}
	return member, changes.Generation(generation), number, nil
}
