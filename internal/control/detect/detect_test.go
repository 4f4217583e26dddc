package detect

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
)

const ms = time.Millisecond

// stage plays a detector's peers, a millisecond at a time. It calls Judge only when asked to, as the agent does.
type stage struct {
	*Detector
	now, judgeAt host.Instant
	actors       []*actor
	own          Vitals
}

type actor struct {
	*Peer
	busy         bool
	trip         time.Duration
	vitals       Vitals
	commandsAMs  uint64
	bytesAMs     uint64
	stoppedUntil host.Instant
	beatAt       host.Instant
	answerAt     host.Instant // a challenge, or 0

	challenges  int
	suspectedAt host.Instant // first
}

func newStage(peers int, busy bool) *stage {
	s := &stage{Detector: New(timing.New(50*ms, time.Minute)), now: host.Instant(time.Hour)}
	for i := range peers {
		a := &actor{Peer: s.Add(), busy: busy, trip: ms, beatAt: s.now.Add(time.Duration(7*i) * ms)}
		a.Shares = true
		a.Watch(time.Second, s.now)
		s.actors = append(s.actors, a)
	}
	s.run(2 * time.Second)
	return s
}

func (s *stage) run(span time.Duration) {
	for until := s.now.Add(span); s.now < until; {
		s.now = s.now.Add(ms)
		s.Measured(s.own, s.now)
		for _, a := range s.actors {
			s.play(a)
		}
		if s.now < s.judgeAt {
			continue
		}
		s.judgeAt = min(s.Judge(s.now), s.now.Add(s.timing.Beat))
		for _, a := range s.actors {
			if a.TakeChallenge(s.now) {
				if a.challenges++; a.answerAt == 0 {
					a.answerAt = s.now.Add(a.trip)
				}
			}
			if a.Suspected() && a.suspectedAt == 0 {
				a.suspectedAt = s.now
			}
		}
	}
}

func (s *stage) play(a *actor) {
	if s.now < a.stoppedUntil {
		return
	}
	a.vitals.Commands, a.vitals.Written = a.vitals.Commands+a.commandsAMs, a.vitals.Written+a.bytesAMs
	if a.busy {
		a.vitals.Commands++
	}
	if s.now >= a.beatAt {
		if a.beatAt = s.now.Add(s.timing.RestBeat); a.busy {
			a.beatAt = s.now.Add(s.timing.Beat)
		}
	} else if a.answerAt == 0 || s.now < a.answerAt {
		return
	}
	a.answerAt = 0
	a.Heard(Heartbeat{Asked: s.now.Add(-a.trip), Trip: a.trip, Next: a.beatAt.Sub(s.now), Vitals: a.vitals}, s.now)
}

func (s *stage) stop(span time.Duration, actors ...*actor) {
	for _, a := range actors {
		a.stoppedUntil, a.vitals.Pause = s.now.Add(span), span
	}
}

// stutter stops the actors again and again.
func (s *stage) stutter(span, stopped, period time.Duration, actors ...*actor) {
	for range span / period {
		s.stop(stopped, actors...)
		s.run(period)
	}
}

// notice stops an actor for good, and returns how long it takes to be accused.
func (s *stage) notice(a *actor, writeWaits bool) time.Duration {
	began := s.now
	if s.stop(time.Hour, a); writeWaits {
		a.Waiting(s.now, s.now)
		s.judgeAt = s.now
	}
	for !a.Accused(s.now) && s.now.Sub(began) < 5*time.Second {
		s.run(ms)
	}
	return s.now.Sub(began)
}

func TestHowSoonAStoppedPeerIsAccused(t *testing.T) {
	for name, c := range map[string]struct {
		busy, writeWaits bool
		before           func(*stage)
		least, most      time.Duration
	}{
		"at rest":              {least: 230 * ms, most: 302 * ms},
		"with a write waiting": {writeWaits: true, least: 50 * ms, most: 52 * ms},
		"when it was serving":  {busy: true, least: 50 * ms, most: 90 * ms},
		"just after a hiccup of its own": {busy: true, writeWaits: true, least: 50 * ms, most: 52 * ms, before: func(s *stage) {
			s.stutter(100*ms, 35*ms, 100*ms, s.actors[0])
		}},
		"just after a hiccup of all": {busy: true, writeWaits: true, least: 50 * ms, most: 52 * ms, before: func(s *stage) {
			s.stutter(200*ms, 70*ms, 200*ms, s.actors...)
		}},
		"though it alone keeps stalling": {busy: true, writeWaits: true, least: 50 * ms, most: 52 * ms, before: func(s *stage) {
			s.stutter(2*time.Second, 45*ms, 100*ms, s.actors[0])
		}},
		"when all keep stalling": {busy: true, writeWaits: true, least: 300 * ms, most: 750 * ms, before: func(s *stage) {
			s.stutter(2*time.Second, 70*ms, 200*ms, s.actors...)
		}},
		"once that is over": {busy: true, writeWaits: true, least: 50 * ms, most: 52 * ms, before: func(s *stage) {
			s.stutter(2*time.Second, 70*ms, 200*ms, s.actors...)
			s.run(13 * time.Second)
		}},
		"when it is far away": {writeWaits: true, least: 120 * ms, most: 122 * ms, before: func(s *stage) {
			s.actors[0].trip = 40 * ms
			s.run(time.Second)
		}},
	} {
		s := newStage(3, c.busy)
		if c.before != nil {
			c.before(s)
		}
		if took := s.notice(s.actors[0], c.writeWaits); took < c.least || took > c.most {
			t.Errorf("%s: after %v, want %v to %v", name, took, c.least, c.most)
		}
	}
}

func TestPeersThatKeepTheirPromisesAreNeverChallenged(t *testing.T) {
	for _, busy := range []bool{false, true} {
		s := newStage(3, busy)
		s.run(time.Minute)
		if n := s.actors[0].challenges; n > 0 {
			t.Errorf("busy %v: %d challenges", busy, n)
		}
	}
}

func TestAPeerThatAnswersIsNotSuspectedHoweverLongAWriteWaits(t *testing.T) {
	s := newStage(3, true)
	a := s.actors[0]
	a.Waiting(s.now, s.now)
	if s.run(time.Second); a.suspectedAt != 0 || a.challenges == 0 {
		t.Errorf("it was challenged %d times, and suspected at %v", a.challenges, a.suspectedAt)
	}
}

func TestALateControlLoopIsBorneWhileWritesAreAcknowledged(t *testing.T) {
	s := newStage(3, true)
	a, began := s.actors[0], s.now
	for s.stop(time.Hour, a); !a.Suspected() && s.now.Sub(began) < time.Second; s.run(5 * ms) {
		a.Waiting(s.now, s.now)
	}
	if took := s.now.Sub(began); took < 250*ms || took > 310*ms {
		t.Errorf("it was suspected after %v, want as long as at rest", took)
	}
}

func TestANodeBlamesNobodyForItsOwnPause(t *testing.T) {
	s := newStage(2, true)
	a := s.actors[0]
	s.stop(time.Hour, a)
	a.Waiting(s.now, s.now)
	s.judgeAt = s.now
	s.run(20 * ms)
	s.now = s.now.Add(time.Second)
	s.Paused(time.Second, s.now)
	if s.Judge(s.now); a.Suspected() || s.actors[1].Suspected() {
		t.Error("it suspects a peer whose answer may be waiting to be read")
	}
	if s.run(50 * ms); !a.Accused(s.now) {
		t.Error("it does not accuse a peer that stays silent")
	}
}

func TestANodeThatHearsNobodyAccusesOnlyThoseThatRefuse(t *testing.T) {
	s := newStage(4, true)
	s.stop(time.Hour, s.actors...)
	s.actors[3].Refuse()
	for range 1000 {
		if s.run(ms); s.actors[0].Accused(s.now) {
			t.Fatal("it accuses a silent peer")
		}
	}
	if !s.actors[3].Accused(s.now) {
		t.Error("it does not accuse a peer that refuses")
	}
	if s.run(300 * ms); !s.actors[0].Accused(s.now) {
		t.Error("it never accuses a silent peer")
	}
}

func TestWhoIsSlow(t *testing.T) {
	const span = 800 * ms
	syncs := func(s *stage, took time.Duration, actors ...*actor) {
		for _, a := range actors {
			a.vitals.Sync = took
		}
		s.run(span)
	}
	for name, c := range map[string]struct {
		plot func(s *stage, a *actor)
		want admin.Slowness
	}{
		"one that keeps stopping":  {func(s *stage, a *actor) { s.stutter(span, 150*ms, 200*ms, a) }, admin.SlowProcess},
		"one whose syncs are slow": {func(s *stage, a *actor) { syncs(s, 80*ms, a) }, admin.SlowDisk},
		"one whose packets are slow": {func(s *stage, a *actor) {
			a.trip = 80 * ms
			s.run(span)
		}, admin.SlowNetwork},
		"one that stopped once": {func(s *stage, a *actor) { s.stutter(span, 700*ms, span, a) }, admin.KeepsUp},
		"one whose disk stalled once": {func(s *stage, a *actor) {
			a.vitals.Sync = time.Second
			s.run(300 * ms)
			syncs(s, ms, a)
		}, admin.KeepsUp},
		"one that has recovered": {func(s *stage, a *actor) {
			syncs(s, 80*ms, a)
			syncs(s, ms, a)
			s.run(span)
		}, admin.KeepsUp},
		"one whose syncs are slow after all have stopped twice": {func(s *stage, a *actor) {
			s.stutter(3*time.Second, 900*ms, 1500*ms, s.actors...)
			for _, a := range s.actors {
				a.vitals.Pause = 0
			}
			s.run(time.Second)
			syncs(s, 600*ms, a)
		}, admin.SlowDisk},
		"all keep stopping":  {func(s *stage, _ *actor) { s.stutter(3*span, 150*ms, 200*ms, s.actors...) }, admin.KeepsUp},
		"all syncs are slow": {func(s *stage, _ *actor) { syncs(s, 200*ms, s.actors...) }, admin.KeepsUp},
		"this node's are slow too": {func(s *stage, a *actor) {
			s.own.Sync = 40 * ms
			syncs(s, 200*ms, a)
		}, admin.KeepsUp},
		"one that writes ten times as much": {func(s *stage, a *actor) {
			a.bytesAMs = 10 * lightBytes / 1000
			syncs(s, 200*ms, a)
		}, admin.KeepsUp},
		"one that answers ten times as much": {func(s *stage, a *actor) {
			a.commandsAMs = 10 * lightCommands / 1000
			s.stutter(3*span, 100*ms, 200*ms, a)
		}, admin.KeepsUp},
	} {
		s := newStage(4, true)
		c.plot(s, s.actors[0])
		others := slices.ContainsFunc(s.actors[1:], func(a *actor) bool { return a.Slow(s.now) != admin.KeepsUp })
		if got := s.actors[0].Slow(s.now); got != c.want || others {
			t.Errorf("%s: it is slow in %v, want %v; others are slow: %v", name, got, c.want, others)
		}
	}
}
