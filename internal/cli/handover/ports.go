package handover

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/system"
)

// Role says what a port is for. It is the name of the port's setting.
type Role string

// The roles.
const (
	Plain      Role = "listen"
	Cluster    Role = "cluster-listen"
	HTTP       Role = "http-listen"
	Successors Role = "handover"
)

var roles = []Role{Plain, Cluster, HTTP, Successors}

// Ports holds a gateway's listening sockets. Each stays open until Close, whatever becomes of the listeners made of it.
// The zero value has none.
type Ports struct {
	held    map[Role]heldPort
	closing sync.Mutex // keeps a briefing off descriptors that have been closed, and perhaps reused
}

type heldPort struct {
	addr   string
	socket system.Descriptor
}

func (p *Ports) hold(role Role, addr string, socket system.Descriptor) {
	if p.held == nil {
		p.held = map[Role]heldPort{}
	}
	p.held[role] = heldPort{addr, socket}
}

func (p *Ports) drop(name Role) (had bool) {
	held, had := p.held[name]
	if had {
		held.socket.Close()
		delete(p.held, name)
	}
	return had
}

// Open binds a port, unless it has been inherited. An empty address is no port.
func (p *Ports) Open(role Role, addr string) (err error) {
	old, inherited := p.held[role]
	switch {
	case inherited && (old.addr == addr || role == Successors), !inherited && addr == "":
		return nil
	case inherited && role != HTTP: // it would be some other gateway, or its clients would be shut out
		return fmt.Errorf("the running gateway has --%s %s, which its successor must have too", role, old.addr)
	}
	bind := bindTCP
	if role == Successors {
		bind = bindPrivate
	}
	socket, err := bind(addr)
	if err != nil {
		return fmt.Errorf("--%s: %w", role, err)
	}
	if inherited {
		old.socket.Close()
	}
	p.hold(role, addr, socket)
	return nil
}

func bindTCP(addr string) (system.Descriptor, error) {
	l, err := system.Bind(addr)
	if err != nil {
		return none, err
	}
	defer l.Close()
	return system.Duplicate(l)
}

// bindPrivate replaces the socket of a gateway that has stopped. Clients' passwords pass through it, so it is made
// private before it listens.
func bindPrivate(path string) (system.Descriptor, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return none, err
	}
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return none, err
	}
	if err = unix.Bind(fd, &unix.SockaddrUnix{Name: path}); err == nil {
		err = os.Chmod(path, 0o600)
	}
	if err == nil {
		err = unix.Listen(fd, unix.SOMAXCONN)
	}
	if err != nil {
		_ = unix.Close(fd)
		return none, fmt.Errorf("listen on %s: %w", path, err)
	}
	return system.Descriptor(fd), nil
}

// checkOwn fails if there is something at path other than a socket of this user's.
func checkOwn(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return fmt.Errorf("%s exists, and is not a socket", path)
	case int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid():
		return fmt.Errorf("%s belongs to another user", path)
	}
	return nil
}

// Has reports whether a port is open.
func (p *Ports) Has(role Role) bool {
	_, has := p.held[role]
	return has
}

// Listen returns a new listener on a port, or nil if there is no such port.
func (p *Ports) Listen(role Role) (net.Listener, error) {
	if held, ok := p.held[role]; ok {
		return held.socket.Listener()
	}
	return nil, nil
}

func (p *Ports) sendTo(w *wire) (err error) {
	p.closing.Lock()
	defer p.closing.Unlock()
	for role, held := range p.held {
		err = errors.Join(err, w.send(&message{Port: &port{role, held.addr}}, held.socket))
	}
	return err
}

// Close lets go of the ports.
func (p *Ports) Close() {
	p.closing.Lock()
	defer p.closing.Unlock()
	for _, held := range p.held {
		held.socket.Close()
	}
	p.held = nil
}
