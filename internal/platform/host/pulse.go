package host

import (
	"net"

	"example.com/baton/internal/platform/pulse"
)

// Addr is the address of one end of a connection.
type Addr = net.Addr

// PulseListener is a Listener that can also answer for a pulse, on the UDP port of the same address.
type PulseListener interface {
	// StartPulse answers until the port is closed, even while the process's other threads stand still.
	StartPulse(*pulse.Pulse) (PulsePort, error)
}

// PulsePort asks other processes' pulses. Ask and Receive belong to one thread, and never block.
type PulsePort interface {
	// Ask sends a question to the remote address of a dialled connection. It may be lost.
	Ask(to Addr, question pulse.Packet)
	// Receive returns a packet that has come, from anyone. No event tells of one.
	Receive() (_ pulse.Packet, ok bool)
	Close()
}
