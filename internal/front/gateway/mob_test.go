package gateway_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/front/trail/trailtest"
	"example.com/baton/internal/node"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/simhost"
)

var firstMob, mobs = flag.Uint64("first-mob", 0, "the first seed of the mob's test"), flag.Uint64("mobs", 4, "how many seeds it runs")

// A fuzzer drives one parser or one connection. This drives whole nodes and a gateway, with many connections at once,
// while users are reloaded and nodes restart. Nothing may panic, no value may run as a command, and at the end
// every connection can be killed and the cluster serves.
func TestAMobOfOddClientsBreaksNothing(t *testing.T) {
	t.Parallel()
	for seed := *firstMob; seed < *firstMob+*mobs; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newMob(t, seed)
			for range 30 {
				r := rand.New(rand.NewPCG(m.Uint64(), 0))
				m.clients.Go(func() {
					for !m.ending {
						m.visit(newHeckler(r))
					}
				})
			}
			for range 12 {
				m.disturb()
				m.pass(time.Duration(m.IntN(100)) * ms)
			}
			m.end()
		})
	}
}

// mobUsers are what the users file may say.
var mobUsers = []string{
	"root all root-password\nshop data shop-password\ncarts data carts-password prefix={a}\nguest read guest-password",
	"root all root-password\nshop data shop-password prefix={a}\ncarts data carts-password\nguest read,streams guest-password",
	"root all root-password\nshop read shop-password\ncarts data changed prefix={a}",
}

type mob struct {
	*world
	*rand.Rand
	users  [4]auth.Users // of each node, and of the gateway
	layout *admin.Status
	ending bool
	open   int // connections that a server has yet to close
}

func newMob(t *testing.T, seed uint64) *mob {
	m := &mob{Rand: rand.New(rand.NewPCG(seed, 0))}
	for i := range m.users {
		m.users[i] = must(auth.ParseUsers(mobUsers[0]))
	}
	config := gateway.Config{Users: m.usersOf(3), Audit: newAuditLog(m.usersOf(3)), NewConsumer: func() base.Consumer {
		p := m.front.Process()
		answered := p.NewSignal()
		answered.Notify()
		return waitingConsumer{p, answered}
	}}
	if seed%2 == 1 {
		config.BufferBytes = 1 << 20
	}
	if seed%3 > 0 {
		config.Keeper, config.KeepsAll = mobKeeper{&keeper{Memory: must(trail.Create(trailtest.File{}, 8))}}, seed%3 == 1
	}
	m.world = newWorldAt(t, config, []format.Level{format.Latest, format.Latest, format.Latest, format.Oldest}[seed%4])
	if seed%2 == 1 {
		m.allowanceBytes, m.SocketBytes = 4<<20, 16<<10
	}
	for i := range m.machines {
		m.restart(i)
	}
	m.layout = m.settle()
	return m
}

// mobKeeper gives trails to as many connections as it has room for.
type mobKeeper struct{ *keeper }

func (k mobKeeper) Keep(s host.Socket) *trail.Trail { return k.NewTrail(s, 0, 0) }

func (mobKeeper) Drop(t *trail.Trail) { t.Free() }

type mobTaker struct{ *taker }

func (mobTaker) Take(s host.Socket, m *moving.Moved) {
	if _ = s.Close(); m.Trail != nil {
		m.Trail.Break()
		m.Trail.Free()
	}
}

func (m *mob) usersOf(server int) func() auth.Users {
	return func() auth.Users { return m.users[server] }
}

func (m *mob) restart(i int) {
	if p := m.machines[i].Process(); p != nil {
		p.Kill()
	}
	m.config.Users = m.usersOf(i)
	m.start(i)
}

func (m *mob) reload(server int, file string) {
	if m.users[server] = must(auth.ParseUsers(file)); server == len(m.nodes) {
		m.front.Process().Go(m.UsersChanged)
	} else {
		n := m.nodes[server]
		m.machines[server].Process().Go(func() { n.Reconfigure(node.Limits{MemoryLimit: 1 << 30, MaxConnections: 100}) })
	}
}

func (m *mob) disturb() {
	switch i, file := m.IntN(len(m.machines)), mobUsers[m.IntN(len(mobUsers))]; m.IntN(9) {
	case 0, 1:
		for _, server := range m.Perm(len(m.users))[:1+m.IntN(len(m.users))] {
			m.reload(server, file)
		}
	case 2:
		m.restart(i)
	case 3: // the first to start has no map meanwhile
		for _, machine := range m.machines {
			machine.Process().Kill()
		}
		for _, i := range m.Perm(len(m.machines)) {
			m.restart(i)
			m.pass(150 * ms)
		}
	case 4:
		m.clients.Go(func() { m.kill(m.address(m.Rand), "USER shop") })
	case 5: // a handover, to a successor that drops what it takes
		m.SetSuccessor(mobTaker{new(taker)})
		for range m.Invitations() {
			m.pass(10 * ms)
		}
		m.SetSuccessor(nil)
	default: // so that its turns have many connections
		p := append(m.machines[:3:3], m.front)[m.IntN(4)].Process()
		for range 20 {
			p.Pause()
			m.pass(5 * ms)
			p.Resume()
			m.pass(ms)
		}
	}
}

func (m *mob) address(r *rand.Rand) string {
	return []string{"n0:7000", "n1:7000", "n2:7000", plainAddr, plainAddr, clusterAddr}[r.IntN(6)]
}

// kill has a server close some clients, if it is up.
func (m *mob) kill(addr, which string) {
	if c, err := m.clients.Dial(addr, time.Second); err == nil {
		_, _ = c.Write([]byte("AUTH root root-password\r\nCLIENT KILL " + which + "\r\n"))
		m.clients.Sleep(100 * ms)
		_ = c.Close()
	}
}

// visit is one connection, from its client's thread.
func (m *mob) visit(h *heckler) {
	m.clients.Sleep(time.Duration(h.IntN(20)) * ms)
	addr := h.pick(m.address(h.Rand), m.layout.Partitions[h.partition].Active+":7000", plainAddr)
	h.learn(strings.HasSuffix(addr, ":7000"))
	raw, err := m.clients.Dial(addr, time.Second)
	if err != nil {
		return
	}
	c := &conn{Conn: raw, w: m.world}
	c.SetTimeout(time.Minute)
	m.open++
	deaf := time.Duration(max(h.IntN(10)-8, 0)*h.IntN(2000)) * ms
	m.clients.Go(func() {
		m.clients.Sleep(deaf)
		m.listen(c, h)
	})
	text := ""
	if !h.oneIn(20) {
		text = encode(h.requests("HELLO 2/3/3 AUTH user")[0]...) + encode(h.requests("ONCE.OPEN 99 partition")[0]...)
	}
	for left := h.IntN(20); left >= 0 && err == nil && !m.ending; left-- {
		if text += h.pipeline(); left == 0 && h.oneIn(2) {
			text += h.unfinished()
		}
		for len(text) > 0 && err == nil {
			n := min(len(text), 1+h.IntN(2*len(text)))
			_, err = c.Write([]byte(text[:n]))
			text = text[n:]
			m.clients.Sleep(time.Duration(h.IntN(4)) * ms)
		}
	}
	switch {
	case m.ending:
	case h.oneIn(4):
		simhost.CloseWrite(c.Conn)
		m.clients.Sleep(20 * ms)
		fallthrough
	default:
		_ = c.Close()
	}
}

func (m *mob) listen(c *conn, h *heckler) {
	for {
		switch reply, err := c.receive(); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return
		case err != nil:
			m.open--
			return
		case reply.String() == canaryReply:
			m.t.Error("a value has run as a command")
		case len(reply.Parts) == 3 && reply.Parts[0].Text == "99" && reply.Parts[1].Text == "done":
			h.id, h.numbers = reply.Parts[2].Text, 0
		}
	}
}

func (m *mob) end() {
	m.ending = true
	m.settle()
	m.pass(100 * ms)
	for _, addr := range append([]string{plainAddr, clusterAddr}, m.config.Nodes...) {
		m.clients.Go(func() { m.kill(addr, "SKIPME YES") })
	}
	if err := m.RunUntil(func() bool { return m.open == 0 }, 15*time.Second); err != nil {
		m.t.Fatalf("%d connections are still open: %v", m.open, err)
	}
	m.pass(time.Second)
	m.dial().says("AUTH root root-password", "+OK", "MSET {a}end 1 {b}end 1 {c}end 1", "+OK", "SUBSCRIBE {a}end", "*[…")
	m.drain()()
}
