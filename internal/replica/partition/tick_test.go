package partition

import "testing"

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
	if !c.Pinned() {
		t.Error("a copy whose lock is held is not pinned")
	}
	close(resume)
	if <-done; c.Pinned() {
		t.Error("a free copy is pinned")
	}
}
