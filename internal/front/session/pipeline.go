package session

import (
	"cmp"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// Where a pipeline ends.
//
// Nothing in the protocol says. A request that comes while a reply is owed was certainly sent without waiting, and so
// belongs to the same pipeline. One that comes later may too, since some clients write each command by itself, and the
// node can be quicker than they are. So on a connection that is known to send ahead, a pipeline that has written lasts
// until the client pauses. On any other, each request is a pipeline of its own.

const (
	// pauseTime is longer than the gaps within a pipeline, even if TCP delays an acknowledgement.
	pauseTime = 50 * time.Millisecond
	// tickTime is the most by which the kernel's time for a socket's silence is off.
	tickTime = 10 * time.Millisecond
	// farewellTime is how long a node that is leaving waits for a pipeline to end.
	farewellTime = 500 * time.Millisecond
	// detourTime is how long a busy connection is forwarded before the node first looks for its pause.
	detourTime = time.Second
	// Before it redirects, a session takes in so much input, and waits so long for its end. Meanwhile it looks at
	// only the first glanceBytes.
	glanceBytes, foresightBytes, foresightTime = 16 << 10, 2 << 20, 100 * time.Millisecond
)

// pipeline is what has run of the client's present pipeline, here or by forwarding.
type pipeline struct {
	jobs, writes int
	// uncounted says that more ran before those, and then one got UNAVAILABLE or UNKNOWN.
	uncounted bool
	// farewell is when a leaving node stops waiting for its end, or 0.
	farewell host.Instant
}

// rhythm is how a client sends.
type rhythm struct {
	sendsAhead bool         // it has once sent a job before it had the reply to the last
	ranDry     bool         // all of its input has been run
	sentAt     host.Instant // when some last came
}

// detour is a spell in which a connection's commands are forwarded. A redirect ends it.
type detour struct {
	began     host.Instant // or 0
	holdUntil host.Instant // replies wait until then at most, for the client to pause
}

// noteInput is called when input has come, before it is run.
func (s *session) noteInput(now host.Instant) {
	if s.rhythm.ranDry && s.Unsent() == 0 && !s.Holding() && !s.mayGoOn(now) {
		s.pipeline, s.detour.holdUntil = pipeline{}, min(s.detour.holdUntil, now)
	}
	s.rhythm.sentAt = now
}

// mayGoOn reports whether input that comes with no reply owed should still count as part of the last pipeline.
func (s *session) mayGoOn(now host.Instant) bool {
	if !s.rhythm.sendsAhead || s.pipeline.writes == 0 {
		return false
	}
	gap := now.Sub(s.rhythm.sentAt)
	return gap < pauseTime || gap-s.Socket.Silence() < pauseTime // it may be the node that has paused
}

// noteJob counts a job or a message that has run, or will.
func (s *session) noteJob(writes bool) {
	s.rhythm.sendsAhead = s.rhythm.sendsAhead || s.pipeline.jobs > 0
	s.pipeline.jobs++
	if writes {
		s.pipeline.writes++
	}
	s.multi.NoteRead()
}

// takeBack is for a job that was counted, and has had no effect after all.
func (p *pipeline) takeBack(writes bool) {
	p.jobs = max(p.jobs-1, 0)
	if writes {
		p.writes = max(p.writes-1, 0)
	}
}

// prospect is the most that the requests which wait in the input would do.
type prospect uint8

const (
	onlyReads prospect = iota
	writesElsewhere
	mayActHere
)

func (s *session) foresee(bytes int) (most prospect) {
	parser, m := resp.Parser{Limits: resp.Default}, s.Env.Map()
	if (s.Socket.Buffered() > foresightBytes || s.Socket.Arriving()) && s.keepsSlots() { // readRest has left some
		return mayActHere
	}
	unfinished := false // a transaction, whose rest is sure to come
	for input := s.Socket.Peek(bytes); ; {
		args, size, _ := parser.Parse(input)
		if size == 0 && unfinished {
			return mayActHere
		}
		if size == 0 {
			return most
		}
		input = input[size:]
		if len(args) == 0 {
			continue
		}
		switch spec, _ := s.Client.Lookup(args); {
		case spec == nil:
		case spec.Name == "multi", spec.Name == "exec", spec.Name == "discard":
			unfinished = spec.Name == "multi"
		case spec.Scope == command.Sweep, spec.Publishes() && !s.srv.leaving.Load() && !s.multi.Open():
			return mayActHere
		case spec.Write && (spec.Scope == command.Keyed || spec.Scope == command.Script):
			slot, why := spec.Slot(s.Client.Database(), args)
			if why == "" && (slot < 0 || m.Entries[m.PartitionOf(slot)].Active.Node == s.Env.Self()) {
				return mayActHere
			}
			most = writesElsewhere
		}
	}
}

// keepsSlots reports whether the node has slots, and is not giving them away.
func (s *session) keepsSlots() bool {
	m := s.Env.Map()
	return !s.srv.leaving.Load() && m.HasSlots(m.Node(s.Env.Self()))
}

// readRest takes in what has come behind the present request.
func (s *session) readRest() {
	if s.Request.Now.Sub(s.rhythm.sentAt) >= gapTime { // or a long round of the loop would pass for the client's pause
		s.Socket.Recheck()
	}
	had := s.Socket.Buffered()
	for more := true; more && s.Socket.Buffered() <= foresightBytes; {
		more = s.readAhead()
	}
	if s.Socket.Buffered() > had {
		s.rhythm.sentAt = s.Request.Now
	}
}

// awaitRest parks a command that is to be redirected until its client has paused, since a write that ran here afterwards
// would be sent again with it. Then it gives refused. If no pause comes, the replies would cross later commands, so
// writes are forwarded instead.
func (s *session) awaitRest() course {
	if len(s.unseen) > 0 || s.pipeline.uncounted {
		return refused
	}
	harmless := writesElsewhere
	if pausesAt := s.rhythm.sentAt.Add(gapTime); s.Request.Now < pausesAt {
		s.Op.RestSince = cmp.Or(s.Op.RestSince, s.Request.Now) // it may have waited long for other things
		if deadline := s.Op.RestSince.Add(foresightTime); s.Request.Now < deadline {
			s.Task.RunBy(min(pausesAt, deadline))
			return parked
		}
		harmless = onlyReads
	}
	if s.foresee(foresightBytes) <= harmless {
		return refused
	}
	s.seekPause()
	return elsewhere
}

// A client must be redirected in the end, or its map would stay old. If its node is leaving, its connection would also be
// cut with commands in doubt. But a busy client pauses only while it waits. So the node holds the replies back until it
// has paused, and redirects its next pipeline. A node that is staying gives up soon, and tries ever more seldom.

// seekPause is called when a redirect is passed over, for the harm that it would do.
func (s *session) seekPause() {
	const backoff = 4
	d, now := &s.detour, s.Request.Now
	d.began = cmp.Or(d.began, now)
	tried := max(d.holdUntil, d.began).Sub(d.began)
	switch {
	case s.srv.leaving.Load():
		s.pipeline.farewell = cmp.Or(s.pipeline.farewell, now.Add(farewellTime))
		d.holdUntil = s.pipeline.farewell
	case s.rhythm.sendsAhead && s.pipeline.writes > 0 && now.Sub(d.began) >= max(detourTime, backoff*tried):
		d.holdUntil = now.Add(2 * pauseTime)
	}
}

// awaitsPause reports whether replies are being held back for that.
func (s *session) awaitsPause(now host.Instant) bool {
	until := min(s.rhythm.sentAt.Add(pauseTime+tickTime), s.detour.holdUntil)
	if now < until {
		s.Task.RunBy(until)
	}
	return now < until
}

// outstayed reports whether the client has not paused in time.
func (s *session) outstayed() bool {
	return s.pipeline.farewell != 0 && s.Request.Now >= s.pipeline.farewell
}
