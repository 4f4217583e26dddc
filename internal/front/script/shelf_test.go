package script

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func liveBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestACacheKeepsToItsMemoryWhateverItsScriptsCompileTo(t *testing.T) {
	const limit = 2 * leastShelfBytes
	for _, statement := range []string{"x=function()end;", "x=function()return x,'k'end;"} {
		c, before := NewCache(limit), liveBytes()
		for i := range 12 {
			view := []View{c.For("guest"), c.For("guest").Lasting()}[i%2]
			s, err := view.Load(fmt.Appendf(nil, "local x=%d %s", i, strings.Repeat(statement, 250_000/len(statement))))
			if err != nil || view.Find([]byte(s.SHA1)) != s {
				t.Fatalf("script %d of %q is not cached: %v", i, statement, err)
			}
		}
		if held := liveBytes() - before; held > limit+limit/8 {
			t.Errorf("%d scripts of %q take %d MiB", c.For(Unlimited).Len(), statement, held>>20)
		}
		runtime.KeepAlive(c)
	}
}
