//go:build !linux || !(amd64 || arm64)

package system

// LeaveMemoryToHeir does nothing here. A killed node is failed over once its sockets close, or for its silence.
func LeaveMemoryToHeir() error { return nil }
