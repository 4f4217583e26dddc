package trail_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/front/trail/trailtest"
)

func TestTheScriptsThatAreLeftAreThoseLastCached(t *testing.T) {
	memory, _ := trail.Create(trailtest.File{}, 1)
	random := rand.New(rand.NewPCG(1, 0))
	var cached []trail.Script
	for i := range 600 { // which fills a shelf three times
		cached = slices.DeleteFunc(cached, func(s trail.Script) (goes bool) {
			if goes = random.IntN(8) == 0; goes {
				memory.DropScript(s)
			}
			return goes
		})
		source := fmt.Appendf(make([]byte, random.IntN(256<<10)), "%d", i)
		cached = append(cached, trail.Script{Owner: fmt.Sprint(i % 3), Hash: fmt.Sprint(i), Lasting: i%2 == 0, Source: source})
		memory.KeepScript(cached[len(cached)-1])
		if !slices.EqualFunc(memory.LeftScripts(), cached, func(a, b trail.Script) bool {
			return a.Owner == b.Owner && a.Lasting == b.Lasting && string(a.Source) == string(b.Source)
		}) {
			t.Fatalf("they differ after %d changes", i)
		}
	}
}
