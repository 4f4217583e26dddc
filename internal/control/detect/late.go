package detect

import "example.com/baton/internal/platform/host"

// How a late peer is told from a silent one.
//
// A challenge also asks the peer's pulse, which answers unless the process is stopped, dead or cut off. Each answer
// gives the peer another timeout. But a peer that does no work holds writes up whatever the reason, so that ends
// Timing.Late after it last did any.
//
// A limit on processor time stops the pulse too. A peer that has one says how long that can last, and gets so much longer.

// Lateness judges the answers of one process's pulse.
type Lateness struct {
	heardAt, asked host.Instant
	beats          uint64 // at the first answer since heardAt
}

// Shown reports whether an answer explains why nothing has come from the process since heardAt. It does not if
// heartbeats have been sent meanwhile: the fault is then on their way, and waiting will not mend it.
func (l *Lateness) Shown(heardAt, asked host.Instant, beats uint64) bool {
	const onTheirWay = 2
	if asked < heardAt || asked <= l.asked {
		return false
	}
	if l.asked = asked; l.heardAt != heardAt {
		l.heardAt, l.beats = heardAt, beats
	}
	return beats <= l.beats+onTheirWay
}

// lateness is what is known of a peer whose challenge is unanswered.
type lateness struct {
	answers  Lateness
	pulsedAt host.Instant // when its pulse last showed it to be late, or 0
	workedAt host.Instant // when one of its workers last answered
}

// Worked says when one of the peer's workers last answered. That a write has stopped waiting for it shows no work, since
// the link may have broken.
func (p *Peer) Worked(at host.Instant) { p.workedAt = at }

// Pulsed takes an answer of the peer's pulse.
func (p *Peer) Pulsed(asked host.Instant, beats uint64, now host.Instant) {
	if p.challengedAt == 0 || !p.answers.Shown(p.heardAt, asked, beats) {
		return
	}
	p.pulsedAt = now
	p.suspected = p.suspected && now >= p.lateUntil()
}

// lateUntil is when a pulse stops counting.
func (p *Peer) lateUntil() host.Instant {
	t, idleSince := p.d.timing, max(p.heardAt, p.workedAt)
	if p.waitingSince != 0 {
		idleSince = min(idleSince, max(p.waitingSince, p.heardAt))
	}
	return min(idleSince.Add(t.Late), p.heardAt.Add(t.LateAtWork))
}

// borneUntil is when the pulse's last answer stops counting, or 0 if there has been none since the challenge.
func (p *Peer) borneUntil() host.Instant {
	if p.pulsedAt <= p.heardAt {
		return 0
	}
	return min(p.pulsedAt.Add(p.Timeout()), max(p.lateUntil(), p.listenedAt))
}

// Late reports that the peer has yet to answer a challenge, and its pulse has.
func (p *Peer) Late() bool { return p.challengedAt != 0 && p.pulsedAt > p.heardAt && !p.suspected }
