package node

// OnControlLoop runs f on the control loop.
func (n *Node) OnControlLoop(f func()) { n.control.Do(f) }
