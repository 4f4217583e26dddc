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
		c, before := &Cache{shelfBytes: leastShelfBytes}, liveBytes()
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

func TestAGatewayKeepsOnlyTheSourceOfAScript(t *testing.T) {
	view, before := NewCache(0).For(Unlimited), liveBytes()
	var kept []*Script
	for i := range 20 {
		s, err := view.Load(fmt.Appendf(nil, "local t={%s} return %d", strings.Repeat("1,", 120_000), i))
		if err != nil {
			t.Fatal(err)
		}
		kept = append(kept, s)
	}
	if held := liveBytes() - before; held > 2*int64(len(kept)*len(kept[0].Source)) {
		t.Errorf("%d scripts take %d MiB", len(kept), held>>20)
	}
	if _, err := view.Load([]byte("return (")); err == nil {
		t.Error("a script that does not compile is taken")
	}
}
