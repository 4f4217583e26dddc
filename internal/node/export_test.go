package node

// OnControlLoop runs f on the control loop.
func (n *Node) OnControlLoop(f func()) { n.control.Do(f) }

// StreamBytes is the memory that streams have claimed.
func (n *Node) StreamBytes() int64 { return n.server.Stats().StreamBytes }
