package client

// Long replies are copied twice: to a client's outbox, and from there to the kernel. If each client used its own, both
// copies would go through main memory. So a worker lends one outbox, which stays in its cache, to whichever client is
// getting long replies, and writes that as soon as they end. A loan ends before any client is run or finished.

const (
	// A reply of leastLentBytes begins a loan.
	leastLentBytes, lentBytes = 8 << 10, 512 << 10
)

// lentOutbox is a worker's buffer for that.
type lentOutbox struct {
	to  *client // or nil
	buf []byte
}

// borrowOutbox comes before a reply of so many bytes is added to the output.
func (c *client) borrowOutbox(bytes int) {
	l := &c.worker.lent
	if l.to != nil && (l.to != c || len(c.out.Buf)+bytes > lentBytes) {
		l.end()
	}
	if bytes < leastLentBytes || bytes > lentBytes || l.to == c || len(c.out.Buf) > 0 || !c.mayWriteEarly() {
		return
	}
	if l.buf == nil {
		l.buf = make([]byte, 0, lentBytes)
	}
	l.to, l.buf, c.out.Buf = c, c.out.Buf, l.buf
}

// end writes the borrower's output, and swaps the buffers back. It accepts a worker that has made no loan.
func (l *lentOutbox) end() {
	if l.to != nil { // so that the usual case is inlined
		l.takeBack(l.to)
	}
}

func (l *lentOutbox) takeBack(c *client) {
	if l.to = nil; c.Closed() {
		l.buf = nil
		return
	}
	_ = c.write(c.worker.Now) // an error will come again when the client is finished
	lent := c.out.Buf
	unsent := lent[c.out.Sent:]
	c.out.Buf, c.out.Sent = l.buf, 0
	c.out.Raw(unsent)
	if l.buf = lent[:0]; cap(lent) != lentBytes {
		l.buf = nil
	}
}
