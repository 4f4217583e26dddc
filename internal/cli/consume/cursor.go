package consume

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"example.com/baton/changes"
)

// A cursor's text is member_cluster.generation-number. A gateway of v0.4.0 gives no cluster, and takes one for part of the member.
type cursor struct {
	member     string // empty for "0"
	cluster    string
	generation changes.Generation
	number     uint64
}

func (c cursor) String() string {
	return fmt.Sprintf("%s_%s.%s-%d", c.member, c.cluster, c.generation, c.number)
}

func parseCursor(text string) (cursor, error) {
	member, digits, _ := strings.Cut(text, "-")
	number, err := strconv.ParseUint(digits, 10, 64)
	if err != nil || member == "" {
		return cursor{}, errors.New("ERR invalid cursor")
	}
	member, generation, _ := strings.Cut(member, ".")
	member, cluster, _ := strings.Cut(member, "_")
	return cursor{member, cluster, changes.Generation(generation), number}, nil
}
