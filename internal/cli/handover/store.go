package handover

import (
	"cmp"
	"encoding/json"
	"net"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
)

// A gateway that has crashed can hand nothing over. So it has its supervisor keep a second descriptor of each port and
// connection, and of the memory that holds its trails. The supervisor knows them only by name, and gives them all to the
// gateway that it starts next. A port's name is its role, and a connection's its trail's slot. In place of an address, the
// memory has a briefing.

const trailsName = "trails"

// Store is the descriptors that a supervisor keeps for one gateway.
type Store struct{ Ports }

// Collect fills a Store until the gateway retires or ends. It first gives that gateway a predecessor's, unless that is nil.
func Collect(conn *net.UnixConn, left *Store) *Store {
	w, s := &wire{UnixConn: conn}, new(Store)
	if left != nil {
		_ = left.sendTo(w) // if the gateway has gone, the next read says so
		left.Close()
	}
	_ = w.say(&message{Retired: true})
	for {
		switch m, socket, err := w.receive(); {
		case err != nil:
			return s
		case m.Port != nil:
			s.drop(m.Port.Role)
			s.hold(m.Port.Role, m.Port.Addr, socket)
		default:
			s.drop(Role(m.Released))
		}
	}
}

func (p *Ports) drop(name Role) {
	if held, has := p.held[name]; has {
		held.socket.Close()
		delete(p.held, name)
	}
}

// Keeper is a gateway's end of its Store. It implements moving.Keeper.
type Keeper struct {
	*trail.Memory
	wire wire
	left Ports // by a predecessor that crashed: its trails and connections

	file     system.Descriptor // of the memory
	mu       sync.Mutex
	briefing string // the last that was kept
}

// NewKeeper takes what the supervisor has kept, and gives ports their share.
func NewKeeper(conn *net.UnixConn, connections int, ports *Ports) (*Keeper, error) {
	k := &Keeper{wire: wire{UnixConn: conn}}
	for {
		m, socket, err := k.wire.receive()
		if err != nil {
			return nil, err
		} else if m.Port == nil {
			break
		}
		switch m.Port.Role {
		case Plain, Cluster, HTTP, Successors:
			ports.hold(m.Port.Role, m.Port.Addr, socket)
		default:
			k.left.hold(m.Port.Role, m.Port.Addr, socket)
		}
	}
	file, err := system.SharedMemory(trail.Size(connections))
	if err != nil {
		return nil, err
	}
	if k.Memory, _, err = openTrails(file); err != nil {
		file.Close()
		return nil, err
	}
	k.file, k.briefing = file, k.left.held[trailsName].addr
	return k, k.wire.send(&message{Port: &port{trailsName, k.briefing}}, file)
}

// Briefing implements moving.Keeper.
func (k *Keeper) Briefing() *moving.Briefing {
	k.mu.Lock()
	defer k.mu.Unlock()
	b := new(moving.Briefing)
	_ = json.Unmarshal([]byte(k.briefing), b) // there may be none
	return b
}

// KeepBriefing implements moving.Keeper.
func (k *Keeper) KeepBriefing(b *moving.Briefing) {
	text, _ := json.Marshal(b) // it has only plain fields
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.briefing != string(text) {
		k.briefing = string(text)
		_ = k.wire.send(&message{Port: &port{trailsName, k.briefing}}, k.file) // a supervisor that does not hear it keeps nothing
	}
}

func openTrails(file system.Descriptor) (_ *trail.Memory, unmap func(), _ error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(file), &stat); err != nil {
		return nil, nil, err
	}
	b, err := unix.Mmap(int(file), 0, int(stat.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, nil, err
	}
	m, err := trail.Open(b, system.ReleaseShared)
	return m, func() { _ = unix.Munmap(b) }, err
}

// KeepPorts has them stay open through a crash. It accepts nil.
func (k *Keeper) KeepPorts(ports *Ports) error {
	if k == nil {
		return nil
	}
	return ports.sendTo(&k.wire)
}

// DropPorts is for a gateway that stops. It accepts nil.
func (k *Keeper) DropPorts() {
	for _, role := range []Role{Plain, Cluster, HTTP, Successors} {
		if k != nil {
			_ = k.wire.say(&message{Released: string(role)}) // a supervisor that does not hear it keeps nothing
		}
	}
}

// Keep implements moving.Keeper.
func (k *Keeper) Keep(s host.Socket) *trail.Trail {
	if !system.Detachable(s) {
		return nil
	}
	socket := system.DescriptorOf(s)
	read, written, err := socket.Progress()
	t := k.NewTrail(s, read, written)
	if t == nil {
		return nil
	}
	if err := cmp.Or(err, k.wire.send(&message{Port: &port{Role: Role(strconv.Itoa(t.Slot))}}, socket)); err != nil {
		k.Drop(t)
		return nil
	}
	return t
}

// Drop implements moving.Keeper.
func (k *Keeper) Drop(t *trail.Trail) {
	_ = k.wire.say(&message{Released: strconv.Itoa(t.Slot)})
	t.Free()
}
