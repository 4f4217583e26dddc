package partition

import (
	"testing"

	"example.com/baton/internal/control/partmap"
)

func TestHeartbeatsDoNotWaitForAWorkerThatHasLostItsCore(t *testing.T) {
	c := new(Copy)
	holding, resume, done := make(chan struct{}), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		c.lock()
		defer c.unlock()
		close(holding)
		<-resume
	}()
	<-holding
	c.Renew(partmap.Member{}, Lease{}, 1)
	if _, to := c.Grant([]Ask{{}}); to != Pinned || !c.Pinned() {
		t.Error("a copy whose lock is held granted a lease, or is not pinned")
	}
	close(resume)
	if <-done; c.Pinned() {
		t.Error("a free copy is pinned")
	}
}
