package auth

import (
	"strings"
	"testing"
)

func TestAGrantWithinAnotherAllowsJustWhatBothDo(t *testing.T) {
	parse := func(words []string) Grant {
		g, err := ParseGrant(words[0], words[1:])
		if err != nil {
			t.Fatal(err)
		}
		return g
	}
	texts := []string{"all", "read", "streams", "data prefix=a", "data,streams prefix=ab prefix=c", "data prefix=c databases=1", "read databases=0,2"}
	for _, first := range texts {
		for _, second := range texts {
			a, b := parse(strings.Fields(first)), parse(strings.Fields(second))
			both := a.Within(parse(b.Words()))
			for _, right := range []Rights{Read, write, Streams, Admin} {
				for _, key := range []string{"", "a", "ab", "c", "d"} {
					for database := range 3 {
						allows := func(g Grant) bool {
							return g.Rights&right != 0 && g.Limits.AllowsKey([]byte(key)) && g.Limits.AllowsDatabase(database)
						}
						if allows(both) != (allows(a) && allows(b)) {
							t.Errorf("%q within %q is wrong about right %d on %q in database %d", first, second, right, key, database)
						}
					}
				}
			}
		}
	}
}
