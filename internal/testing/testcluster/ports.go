package testcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"testing"

	"example.com/baton/internal/cli/serve"
)

// Ports are drawn from below the range that kernels give to outgoing connections.
const lowestPort, highestPort = 12000, 28000

// markerOffset leads from a TCP port to the UDP port that reserves it.
const markerOffset = 32768

// reservation keeps other test processes off some TCP ports, even while the node
// that uses them is down, by holding UDP ports of its own for them. Those of the same numbers are for the nodes' pulses.
type reservation []net.PacketConn

func (r reservation) release() {
	for _, held := range r {
		held.Close()
	}
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// ReservePorts finds a base such that the port at each offset from it is free, and keeps them so until release.
func ReservePorts(offsets ...int) (base int, release func(), err error) {
	for range 200 {
		var held reservation
		base = lowestPort + rand.IntN(highestPort-lowestPort)
		if held, err = reserveAt(base, offsets); err == nil {
			return base, held.release, nil
		}
	}
	return 0, nil, fmt.Errorf("find free ports: %w", err)
}

func reserveAt(base int, offsets []int) (held reservation, err error) {
	for _, offset := range offsets {
		marker, err := net.ListenPacket("udp", loopback(base+offset+markerOffset))
		if err == nil {
			held = append(held, marker)
			err = bindable(loopback(base + offset))
		}
		if err != nil {
			held.release()
			return nil, err
		}
	}
	return held, nil
}

func bindable(addr string) error {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return l.Close()
}

// FreePort returns a --port for `baton up` with this many nodes, kept free for the test.
func FreePort(t testing.TB, nodes int) int {
	t.Helper()
	offsets := []int{-1, serve.HTTPOffset - 1} // the gateway's
	for i := range nodes {
		offsets = append(offsets, i, i+serve.PeerOffset, i+serve.HTTPOffset)
	}
	port, release, err := ReservePorts(offsets...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return port
}
