package trail

// forgotten is the kind of record by which v0.5.0 takes back a reply.
const forgotten = 4 << 29

// Inherit makes a new trail whole with what another has left. Nobody else may have used the connection
// since, and no write may be unanswered. It must not advance until all of that has been repeated.
func (t *Trail) Inherit(r *Remains) {
	t.inherited = true
	t.Begin(r.State, Prelude{Input: r.Input, ReplyBytes: int(r.Written)}, nil)
	t.Waits(r.WaitsSinceMs)
	t.Unsettled(r.Unsettled)
	if len(r.RestOfPush) > 0 {
		t.Pushed(0, r.RestOfPush)
	}
	first := t.start.Input
	for command, reply := range r.Replies {
		t.Replied(first+command, reply)
	}
	for command, m := range r.Mailed {
		t.Mailed(first+command, m)
	}
	for command, sinceMs := range r.BlockedMs {
		t.Blocked(first+command, sinceMs)
	}
	if r.Refuses {
		t.Refuse(len(r.Input) - int(r.RefusesAt))
	}
	if r.Ends {
		t.EndInput(0)
	}
}
