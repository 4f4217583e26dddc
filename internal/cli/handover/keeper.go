package handover

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/sealing"
	"example.com/baton/internal/platform/system"
)

// All of a gateway's names are in a folder of its own. A connection's is its trail's slot, and a serial. With TLS it
// also says where the state of that is, in a form that v0.5.0 does not take.
const trailsName, connectionName, sealedName = "trails", "%d.%d", "tls.%d.%d.%d"

// Keeper is a gateway's end of its Store. It implements moving.Keeper.
type Keeper struct {
	*trail.Memory
	// Left is what gateways that have ended had left when this one started, and Offers yields what they leave later.
	Left   Leavings
	Offers chan Leavings
	// Stopping is closed when the supervisor is, or has gone.
	Stopping chan struct{}

	wire       wire
	supervisor string // its name, or "" if it is of an earlier release, which knows no claims
	accepted   []byte
	folder     string
	file       system.Descriptor // of the memory

	exchanged sync.Map // the scripts that have gone to a relative or come from one, by scriptKey

	briefingMu sync.Mutex
	briefing   string // the last that was kept

	mu      sync.Mutex // never held in a send, since the supervisor may be waiting for listen
	serial  uint64
	kept    map[*trail.Trail]kept
	answers map[uint64]chan bool // to claims, by serial; nil once the supervisor has gone
}

// kept is what a connection has beside its trail.
type kept struct {
	name   Role
	stream *sealing.Stream // nil without TLS
	memory []byte          // of that
}

// Leavings is the stores of gateways that have ended, by their folders. Those sort by age.
type Leavings map[string]*Ports

func (l Leavings) hold(p *port, socket system.Descriptor) {
	folder, _ := path.Split(string(p.Role))
	l[folder] = cmp.Or(l[folder], new(Ports))
	l[folder].hold(p.Role, p.Addr, socket)
}

// NewKeeper takes what the supervisor has kept, and gives ports their share.
func NewKeeper(conn *net.UnixConn, ports *Ports) (*Keeper, error) {
	k := &Keeper{
		Left: Leavings{}, Offers: make(chan Leavings), Stopping: make(chan struct{}), wire: wire{UnixConn: conn},
		folder: fmt.Sprintf("%d.%d/", time.Now().UnixNano(), os.Getpid()), kept: map[*trail.Trail]kept{}, answers: map[uint64]chan bool{},
	}
	for {
		m, socket, err := k.wire.receive()
		if err != nil {
			return nil, err
		} else if m.Port == nil {
			k.supervisor, k.accepted = m.Supervisor, m.Accepted
			return k, nil
		}
		if slices.Contains(roles, m.Port.Role) {
			ports.hold(m.Port.Role, m.Port.Addr, socket)
		} else {
			k.Left.hold(m.Port, socket)
		}
	}
}

// Accepted returns what was last given to KeepAccepted, if this gateway follows a crash. It accepts nil.
func (k *Keeper) Accepted() []byte {
	if k == nil {
		return nil
	}
	return k.accepted
}

// KeepAccepted is given the gateway's settings once it serves, and after each reload, even one that it has refused.
func (k *Keeper) KeepAccepted(settings []byte) {
	_ = k.wire.say(&message{Accepted: settings}) // a supervisor that does not hear it keeps nothing
}

// Begin makes room for the trails, with as much again for connections that move here past the limit. The rest of its
// methods come after this.
func (k *Keeper) Begin(connections int) error {
	file, err := system.SharedMemory()
	if err != nil {
		return err
	}
	if k.Memory, err = trail.Create(sharedFile(file), 2*connections); err != nil {
		file.Close()
		return err
	}
	k.file = file
	for _, folder := range k.Left.byAge() {
		k.briefing = cmp.Or(k.Left[folder].held[Role(folder+trailsName)].addr, k.briefing)
	}
	go k.listen()
	return cmp.Or(k.wire.say(&message{Hello: &hello{Pid: os.Getpid(), Resumes: true}}), k.keepTrails())
}

func (k *Keeper) listen() {
	stop := sync.OnceFunc(func() { close(k.Stopping) })
	defer stop()
	for left := (Leavings{}); ; {
		switch m, socket, err := k.wire.receive(); {
		case err != nil:
			k.refuseClaims()
			return
		case m.Claimed != nil:
			k.answerClaim(m.Claimed)
		case m.Port != nil:
			left.hold(m.Port, socket)
		case m.Refusal != "":
			stop()
		default:
			go func(offer Leavings) { k.Offers <- offer }(left) // nobody takes them during a takeover
			left = Leavings{}
		}
	}
}

func (k *Keeper) keepTrails() error {
	return k.wire.send(&message{Port: &port{Role(k.folder + trailsName), k.briefing}}, k.file)
}

// Briefing implements moving.Keeper.
func (k *Keeper) Briefing() *moving.Briefing {
	k.briefingMu.Lock()
	defer k.briefingMu.Unlock()
	b := new(moving.Briefing)
	_ = json.Unmarshal([]byte(k.briefing), b) // there may be none
	return b
}

// KeepBriefing implements moving.Keeper.
func (k *Keeper) KeepBriefing(b *moving.Briefing) {
	text, _ := json.Marshal(b) // it has only plain fields
	k.briefingMu.Lock()
	defer k.briefingMu.Unlock()
	if k.briefing != string(text) {
		k.briefing = string(text)
		_ = k.keepTrails() // a supervisor that does not hear it keeps nothing
	}
}

// sharedFile implements trail.File.
type sharedFile system.Descriptor

func (f sharedFile) Grow(bytes uint64) error { return unix.Ftruncate(int(f), int64(bytes)) }

func (f sharedFile) Map(offset uint64, bytes int) ([]byte, error) {
	return unix.Mmap(int(f), int64(offset), bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

func (sharedFile) Release(b []byte) { system.ReleaseShared(b) }

func (sharedFile) Unmap(b []byte) { _ = unix.Munmap(b) } // it fails only for what is not mapped

// KeepPorts returns once they will stay open through a crash. It accepts nil.
func (k *Keeper) KeepPorts(ports *Ports) error {
	if k == nil {
		return nil
	}
	if err := ports.sendTo(&k.wire); err != nil {
		return err
	}
	if heard := k.flush(); !heard {
		return errors.New("the supervisor has gone")
	}
	return nil
}

// DropPorts is for a gateway that stops. It accepts nil.
func (k *Keeper) DropPorts() {
	for _, role := range roles {
		if k != nil {
			k.release(role)
		}
	}
}

// Retire tells the supervisor that next has the ports. It returns false if that must be said by shutting its socket,
// which ends all keeping. It accepts nil.
func (k *Keeper) Retire(next *Successor) (said bool) {
	if !next.claims {
		k.DropPorts()
	}
	return k.supervisorName() != "" && k.wire.say(&message{Retired: true}) == nil
}

func (k *Keeper) supervisorName() string {
	if k == nil {
		return ""
	}
	return k.supervisor
}

func (k *Keeper) release(name Role) {
	_ = k.wire.say(&message{Released: string(name)}) // a supervisor that does not hear it keeps nothing
}

// Keep implements moving.Keeper.
func (k *Keeper) Keep(s host.Socket) *trail.Trail {
	stream := system.StreamOf(s)
	if stream == nil && !system.Detachable(s) {
		return nil
	}
	socket := system.DescriptorOf(s)
	t := k.newTrail(socket, stream)
	if t == nil {
		return nil
	}
	if err := k.wire.send(&message{Port: &port{Role: k.nameOf(t)}}, socket); err != nil {
		k.Drop(t)
		return nil
	}
	t.Socket = s
	return t
}

// newTrail returns nil if there is no room, or if the connection has ended.
func (k *Keeper) newTrail(socket system.Descriptor, stream *sealing.Stream) *trail.Trail {
	read, written, _, err := socket.Progress()
	if err != nil {
		return nil
	}
	own, offset := kept{stream: stream}, uint64(0)
	if stream != nil {
		if offset, own.memory, err = k.Borrow(sealing.MemoryBytes); err != nil {
			return nil
		}
		stream.MoveTo(own.memory, read, written)
		read, written = stream.Counts()
	}
	t := k.NewTrail(nil, read, written)
	if t == nil {
		k.forget(own)
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.serial++
	if own.name = Role(k.folder + fmt.Sprintf(connectionName, t.Slot, k.serial)); stream != nil {
		own.name = Role(k.folder + fmt.Sprintf(sealedName, t.Slot, k.serial, offset))
	}
	k.kept[t] = own
	return t
}

func (k *Keeper) forget(own kept) {
	if own.stream != nil {
		own.stream.Leave()
		k.Return(own.memory)
	}
}

func (k *Keeper) nameOf(t *trail.Trail) Role {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.kept[t].name
}

// Drop implements moving.Keeper.
func (k *Keeper) Drop(t *trail.Trail) {
	t.Break()
	k.mu.Lock()
	own := k.kept[t]
	delete(k.kept, t)
	k.mu.Unlock()
	k.release(own.name)
	k.forget(own)
	t.Free()
}
