package moving

import (
	"strings"
	"testing"

	"example.com/baton/internal/front/trail"
)

func TestOnlyReadsBehindTheLastWriteAndAnUnansweredSpreadReadAreForgotten(t *testing.T) {
	// A command's reply follows a colon, and one that is to be forgotten a question mark.
	for _, pipeline := range []string{
		"MGET a b;GET a?$-1",
		"GET b;GET a:$-1",
		"MGET a b:*0;GET a:$-1",
		"MGET a b;GET c:$-1;SET c 1:+OK;GET a?$-1",
		"MGET a b;GET c:$-1;MULTI;INCR c;GET c;EXEC:*2",
		"MGET a b;GET c?$-1;SET c 1",
		"MGET a b;GET a?$-1;SET c 1:-UNAVAILABLE Overloaded",
		"MGET a b;MULTI;GET a;EXEC?*1;MULTI;NONSENSE:-ERR;GET:-ERR",
	} {
		r, kept := &trail.Remains{Replies: map[uint64][]byte{}}, map[uint64]bool{}
		for step := range strings.SplitSeq(pipeline, ";") {
			if i := strings.IndexAny(step, ":?"); i >= 0 {
				at := uint64(len(r.Input))
				r.Replies[at], kept[at], step = []byte(step[i+1:]), step[i] == ':', step[:i]
			}
			r.Input = append(r.Input, step+"\r\n"...)
		}
		ForgetEarlyReads(r)
		for at, want := range kept {
			if _, is := r.Replies[at]; is != want {
				t.Errorf("in %s, the reply at %d is kept: %v", pipeline, at, is)
			}
		}
	}
}
