package script

import (
	"strings"
	"testing"
)

// journal/bugs/a-crash-waited-for-every-script.md
func TestARestoredScriptIsKnownWithoutBeingParsed(t *testing.T) {
	for start, publishes := range map[string]bool{"redis.call('lpop', 'q')": false, "redis.call('lpop', 'q') redis.call('publish', 'c', 1)": true} {
		source := []byte("#!lua flags=allow-oom\n" + start + strings.Repeat(" redis.call('incr', 'n')", 1000))
		var c *Cache
		allocations := testing.AllocsPerRun(1, func() {
			c = new(Cache)
			c.Restore(Everyone, true, source)
		})
		s := c.For(Unlimited).Find([]byte(Hash(source)))
		if s == nil || allocations > 100 {
			t.Fatalf("after %v allocations, it is found: %v", allocations, s != nil)
		}
		if !s.MayPop || !s.AllowOOM || s.MayPublish() != publishes {
			t.Errorf("with %s, it may pop: %v, passes the limit: %v, and may publish: %v", start, s.MayPop, s.AllowOOM, s.MayPublish())
		}
	}
}
