//go:build interop

package e2e_test

import (
	"syscall"
	"testing"
)

// dropLedger leaves Redis as a release without a ledger would have.
func (m *move) dropLedger(s source) {
	m.do(s.client, "DEL "+waysKey+" "+placesKey, "SET baton:follow:history "+m.status().History)
}

func TestAnUpgradedWayBackNoticesADumpFromBeforeTheUpgrade(t *testing.T) {
	m := newMove(t)
	for _, name := range []string{"running", "stopped"} {
		s := m.source()
		back := wayBack(name, s.url, "--prefix", name)
		m.cli(untilNow(back)...)
		m.do(m.baton(0), "SET "+name+":cart old")
		m.cli(untilNow(back)...)
		m.dropLedger(s)
		m.do(s.client, "SAVE")
		if name == "running" { // which shows even if no key is missing
			m.do(m.baton(0), "SET running:cart new")
			m.cli(untilNow(back)...)
			following := m.following(back)
			following.signal(syscall.SIGSTOP)
			m.must(s.Restart(m.ctx))
			following.signal(syscall.SIGCONT)
			following.fails("has lost changes")
		} else {
			m.do(m.baton(0), "SET stopped:order 1")
			m.cli(untilNow(back)...)
			m.must(s.Restart(m.ctx))
		}
		for range 2 {
			m.refuses("has lost changes", untilNow(back)...)
		}
		m.cli("follow", "--name", name+" anew", "--prefix", name, "--from", "snapshot", "--until", "now", "--mirror", "--redis", s.url)
	}
}

func TestAWayBackThatIsUpgradedWhileItLagsNoticesLaterEvictions(t *testing.T) {
	m := newMove(t)
	s := m.source()
	back := untilNow(wayBack("back", s.url))
	m.cli(back...)
	m.dropLedger(s)
	m.do(m.baton(0), "SET volatile 1 EX 3600")
	m.cli(back...)
	m.evict(s, "volatile")
	m.do(s.client, "SAVE")
	m.must(s.Restart(m.ctx))
	m.refuses(`such as the key "volatile"`, back...)
}

func TestAWayBackThatIsUpgradedInARestoreLeavesNoDeletedKey(t *testing.T) {
	m := newMove(t)
	s := m.source()
	back := untilNow(wayBack("back", s.url))
	m.fill(s.client, "cart:", 100, 1)
	m.cli("import", "--until", "now", s.url)
	m.cli(back...)
	m.dropLedger(s)
	m.do(m.baton(0), "DEL cart:1")
	m.restore(m.backUp())
	m.refuses("pass --mirror", back...)
	m.cli(append(back, "--mirror")...)
	m.wantSame("with --mirror", m.contents(s.client), m.contents(m.baton(0)))
}
