package loop

import "testing"

// Owners may ignore one error and act on the next. No event would ever wake one that took the socket for full.
func TestAWriteToAPeerThatHasGoneKeepsFailing(t *testing.T) {
	h := newHushed(t)
	h.peer.Close()
	for failed := false; !failed; {
		h.do(func() {
			_, err := h.Write([]byte("x"))
			if failed = err != nil; !failed {
				return
			}
			if _, err := h.Write([]byte("x")); err == nil || h.Full() {
				t.Errorf("the next write gave %v, and the socket is full: %v", err, h.Full())
			}
		})
	}
}
