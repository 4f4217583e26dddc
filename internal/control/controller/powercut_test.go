package controller

import (
	"testing"
	"time"
)

func TestANewControllerKeepsARestartedNodeUntilTheRestOfItsSetHasReported(t *testing.T) {
	o := newBoard(a, b, c)
	o.Controller = New(o.Config, o.now)
	delete(o.reports, a)
	delete(o.reports, b)
	o.restart(c)
	if o.run(50 * time.Millisecond); !o.m.Entries[0].Names(c) {
		t.Errorf("the set is %v, so it needs both of two nodes that may be gone", o)
	}
}
