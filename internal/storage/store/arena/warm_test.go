package arena

import "testing"

func TestWarmMapsTheNextChunkBeforeItIsNeeded(t *testing.T) {
	var a Arena
	defer a.Close()
	p := &a.pages
	var ahead *chunk
	for len(p.chunks) < 2 {
		ahead = p.next
		p.alloc(slabUnitBytes)
		if a.Cold() {
			a.Warm()
		}
	}
	if ahead != p.chunks[1] || p.next != nil {
		t.Fatalf("the second chunk is %p, but %p was mapped for it, and %p after it", p.chunks[1], ahead, p.next)
	}
}
