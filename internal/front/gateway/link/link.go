// Package link keeps a gateway's connections to the nodes, and the map that those push.
//
// Every sending is answered, or its queue is told that it is lost. owners.go has all that a link knows of the parts above it.
package link

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"time"

	public "example.com/baton/client"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

const (
	// DialTime bounds one dial of a node.
	DialTime = time.Second
	// A link that fails is dialled again after a pause, which doubles. It grows longer for a node that has none of the partitions in use.
	firstRedial, longestRedial, longestIdleRedial = 5 * time.Millisecond, 100 * time.Millisecond, 2 * time.Second
	// A link that owes answers is pinged after pingTime of silence, and closed after silentTime more, or once TCP is stuck.
	// That mends a connection that has died by itself. A node's failure needs no timing here, since the map tells of it.
	pingTime, silentTime = 250 * time.Millisecond, time.Second
	// refollowTime is how soon a node that has no map is asked again.
	refollowTime = 20 * time.Millisecond
	// undecidedTime is how soon a seed is asked again while others have yet to say which cluster they are in.
	undecidedTime = 5 * time.Millisecond
	// doubtTime is how long trouble lasts before the whole map is read again.
	doubtTime = 1500 * time.Millisecond
	// maxLinkOutBytes is how far requests are copied ahead of the socket. The rest wait in their queues.
	maxLinkOutBytes = 1 << 20
)

var (
	errSilent  = errors.New("the node does not answer")
	errNoLogin = errors.New("the node refuses the login")
)

// Link is an account's connection to one node, which it dials again for as long as it is wanted.
type Link struct {
	Nodes      *Nodes
	Addr       string
	task       *loop.Task
	seed       bool
	Partitions int // whose active the node is
	StandbyFor int // feeds (topics/standby.go)

	demand   demand
	dialing  bool
	redialAt host.Instant
	redial   time.Duration
	trouble  error // why it last failed, if it has not been up since

	Socket   *loop.Socket // nil while it is down
	Out      base.Outbox
	touched  bool
	password string // the last that it has sent, unless that was refused
	// greeted says that the node has taken the login, Identified that it is of the gateway's cluster,
	// and up that it has also answered the request for its map.
	Up, greeted, Identified bool
	confinable              bool        // see confine.go
	KnowsNoTouch            bool        // its node takes once.NoTouch
	knowsBrief              bool        // its node takes once.Brief
	KnowsMoves              bool        // and the moves and limits of LISTEN.TO
	Grant                   *auth.Grant // the node's, or nil if that is not known (granted.go)

	Congested bool // a queue had to stop sending, because out was full
	Flying    int
	toldBeat  host.Instant // the window in which it last did
	Writes    uint64       // counts the times that out has been offered to the socket
	Heavy     admit.Window
	Credit    admit.Credit
	ToldName  bool // the node knows whose the connection is
	ToldWide  bool // the node knows the listener's topics that any partition may have
	// Briefs counts the times that the node has been told a feed's topics, and Briefed those that it has taken.
	Briefs, Briefed int64
	Waiters         int // blocked pops and inquiries that rely on it to call them

	// version is the last of the map that the node has told of, or 0 while it is not being followed.
	version    uint64
	refollowAt host.Instant

	QuietSince host.Instant // 0 while no answer is owed
	Pinged     bool
	BackAt     host.Instant  // when it last came up, or its node was heard after half a timeout of silence
	grace      time.Duration // by which the answer to that ping may be late
	Intake     intake
	Answered   map[int]uint64 // the last tag of each partition, in test builds
}

func newLink(a *Nodes, addr string) *Link {
	l := &Link{Nodes: a, Addr: addr}
	l.task = a.NewTask(l.run)
	return l
}

func (l *Link) run() {
	if l.Socket == nil {
		l.dial()
		return
	}
	if err := l.listen(); err != nil {
		l.fail(err)
		return
	}
	if now := l.Nodes.Now; 0 < l.refollowAt && l.refollowAt <= now {
		l.follow()
	} else if l.refollowAt != 0 {
		l.task.RunBy(l.refollowAt)
	}
	l.Touch()
}

func (l *Link) dial() {
	a := l.Nodes
	switch {
	case l.dialing:
	case l.Partitions+l.StandbyFor == 0 && !l.seed && (a.FollowsMap() || !a.board.Cluster.knows(l.Addr)):
		a.forget(l)
	case a.Idle():
	case l.mayLieDormant():
		l.demand = dormant
	case a.Now < l.redialAt:
		l.task.RunBy(l.redialAt)
	default:
		l.dialing = true
		began := a.Now
		a.Host.Go(func() {
			conn, err := a.Host.Dial(l.Addr, DialTime)
			a.Do(func() { l.greet(conn, err, began) })
		})
	}
}

func (l *Link) greet(conn host.Conn, err error, began host.Instant) {
	l.Nodes.board.Cluster.noteDial(l.Addr, l.Nodes.Now.Sub(began), err)
	if l.dialing = false; err == nil {
		l.Socket, err = l.task.Attach(conn)
	}
	if err != nil {
		l.fail(err)
		// The dial's own time counts towards the pause, so a silent node is reached as soon as a cut heals.
		l.redialAt = began.Add(l.redialAt.Sub(l.Nodes.Now))
		return
	}
	name, password := "gateway", l.Nodes.Password
	if current := l.Nodes.Config.LinkPassword; current != nil {
		// Under this name a link is closed when its password is removed. A gateway's stays, and its writes get errors.
		name, password = "tool", current()
	}
	l.password = password
	hello := []string{"HELLO", "3", "SETNAME", name}
	if password != "" {
		hello = append(hello, "AUTH", l.Nodes.User, password)
	}
	l.Command(hello...)
	l.follow()
	l.Nodes.Listener.Review()
}

// Hurry dials a link that is down without waiting out its pause.
func (l *Link) Hurry() {
	if l.Socket == nil {
		l.redial, l.redialAt = 0, 0
		l.task.Post()
	}
}

// fail closes the link. Its queues send everything again once it is back, or their partitions have moved.
func (l *Link) fail(why error) {
	a := l.Nodes
	if l.Socket != nil {
		l.Socket.Close()
	}
	if l.Up {
		a.LinksUp.Add(-1)
		a.Counts.LinksLost.Add(1)
	}
	if !otherCluster(why) {
		a.board.Cluster.with(func(p *public.Pin) { p.Missed(l.Addr) })
	}
	refused := errors.Is(why, errNoLogin)
	if l.trouble == nil || otherCluster(why) && !otherCluster(l.trouble) || refused && !errors.Is(l.trouble, errNoLogin) {
		a.Config.Log.Warn("no link to a node", "node", l.Addr, "user", a.User, "error", why)
	}
	if l.Up || refused {
		a.DismissIfOutdated()
	}
	longest := longestRedial
	if l.Partitions+l.StandbyFor == 0 {
		longest = longestIdleRedial
	}
	l.trouble, a.Trouble, l.redialAt, l.redial = why, why, a.Now.Add(l.redial), min(max(2*l.redial, firstRedial), longest)
	followed := l.Identified
	l.Identified, l.KnowsNoTouch, l.Intake = false, false, intake{}
	l.Credit.ForgetReport()
	l.Socket, l.Out, l.Up, l.greeted, l.version, l.refollowAt, l.QuietSince, l.Pinged = nil, base.Outbox{}, false, false, 0, 0, 0, false
	a.traffic.LoseLink(l)
	if a.InNode && a.Listener == (deaf{}) && !a.traffic.Needs(l) {
		l.demand = unasked
	}
	l.ToldName, l.ToldWide = false, false
	a.Listener.LostLink(l)
	l.loseGrant(why)
	if followed {
		a.lostFollower()
	}
	if l.Partitions > 0 {
		a.DoubtMap()
	}
	l.task.Post()
}

// TakesRequests reports whether a queue may send. After a false, its Traffic is told when it may.
func (l *Link) TakesRequests() bool {
	l.NoteDemand()
	if l.Up && (l.Congested || l.Out.Unsent() >= maxLinkOutBytes) { // or busy queues would take the room that others wait for
		l.Congested = true
		return false
	}
	return l.Up
}

// Unwatch ends a watch or a wait. It needs no queue and no answer: it follows the watch on the same link, and watches end with their link.
func (l *Link) Unwatch(partition int, name uint64) {
	if l.Up {
		h := once.Header{Verb: once.Unwatch, Tag: uint64(partition), Partition: partition}
		l.Out.Buf = once.AppendNumber(h.Append(l.Out.Buf, 1), name)
		l.Touch()
	}
}

// Command sends one that has no tag.
func (l *Link) Command(words ...string) {
	l.Out.Strings(words...)
	l.Touch()
}

// Overfull reports that it has more to write than its queues alone would give it.
func (l *Link) Overfull() bool { return l.Up && l.Out.Unsent() > 2*maxLinkOutBytes }

// follow asks for the whole map, and for its changes from then on. First it asks whose map that would be.
func (l *Link) follow() {
	if l.version, l.refollowAt = 0, 0; l.Identified {
		l.Command("CLUSTER", "FOLLOW", "0")
	} else {
		l.Command("CLUSTER", "IDENTITY")
	}
}

// Touch has the link's output written at the end of the round.
func (l *Link) Touch() {
	if !l.touched {
		l.touched, l.Nodes.board.Touched = true, append(l.Nodes.board.Touched, l)
	}
}

// finish writes what the round has gathered, and watches for silence.
func (l *Link) finish() {
	if l.touched = false; l.Socket == nil {
		return
	}
	now, wasFull := l.Nodes.Now, l.Out.Blocked
	l.Writes++
	if l.Credit.Gate.Load > 0 || l.Nodes.board.Turns.WantsReports() {
		l.reportLoad()
	}
	l.tellBeat()
	n, err := l.Out.Flush(l.Socket, now)
	if err != nil {
		l.fail(err)
		return
	}
	if n > 0 && wasFull && l.QuietSince != 0 && l.Flying > 0 { // the node is reading, if slowly, but it still owes an answer
		l.QuietSince, l.Pinged = now, false
	}
	if l.Congested && l.Out.Unsent() < maxLinkOutBytes/2 {
		l.Congested = false
		l.Nodes.traffic.ResumeLink(l)
	}
	l.task.RunBy(l.Out.Shrink(now))
	if l.Flying > 0 {
		l.Nodes.TakePulse()
	}
	l.mindSilence(now)
}

func (l *Link) mindSilence(now host.Instant) {
	owes := !l.Up || l.version == 0 || l.Flying+l.Waiters > 0 // a map is owed too
	if l.QuietSince == 0 && !owes {
		return
	}
	if l.QuietSince == 0 {
		l.QuietSince = now
	}
	patience := pingTime
	if l.Pinged {
		patience = silentTime + l.grace
	}
	switch due := l.QuietSince.Add(patience); {
	case now < due && !l.Pinged:
		l.task.RunBy(due)
	case now < due && (now.Sub(l.QuietSince) < l.grace || !l.Socket.Stuck()):
		l.task.RunBy(min(due, now.Add(loop.StuckPoll)))
	case l.Pinged:
		l.fail(errSilent)
	default:
		l.QuietSince, l.Pinged, l.grace = now, true, l.Nodes.board.Turns.Grace(&l.Credit)
		if l.Command("PING"); l.Flying > 0 {
			l.Nodes.Probe()
		}
	}
}

// listen takes whatever the node has sent. It never waits for a client.
func (l *Link) listen() error {
	had := len(l.Socket.Input())
	heard, readErr := l.Socket.Fill()
	came := len(l.Socket.Input()) - had
	if heard {
		if l.QuietSince != 0 && l.Flying > 0 {
			l.Nodes.board.Turns.NoteSilence(&l.Credit, l.QuietSince)
		}
		if l.Pinged && pingTime+l.Nodes.Now.Sub(l.QuietSince) >= l.Nodes.Config.Timeout/2 {
			l.BackAt = l.Nodes.Now
		}
		l.QuietSince, l.Pinged = 0, false
	}
	for len(l.Socket.Input()) > 0 {
		n, err := l.Nodes.traffic.TakeAnswers(l, l.Socket.Input())
		if n == 0 && err != nil {
			if n, err = l.hear(l.Socket.Input()); err != nil {
				return err
			}
		}
		if n == 0 {
			break
		}
		l.Socket.Take(n)
	}
	if heard {
		l.Intake.note(l.Nodes.Thread, came, len(l.Socket.Input()))
	}
	return readErr
}

// hear takes a push, or the reply to a command that has no tag. It returns its length, or 0 if it is incomplete.
func (l *Link) hear(input []byte) (n int, err error) {
	if bytes.IndexByte([]byte("%>+-$"), input[0]) < 0 {
		return 0, fmt.Errorf("the node's reply makes no sense: %q", input[:min(len(input), 32)])
	}
	reply, _, whole := resp.CutReply(input)
	if !whole {
		return 0, nil
	}
	switch first, rest, _ := resp.CutElement(reply); {
	case first.Kind == '-' && l.greeted && bytes.HasPrefix(first.Text, []byte("CLUSTERDOWN")):
		l.refollowAt, l.Nodes.Trouble = l.Nodes.Now.Add(refollowTime), errors.New(string(first.Text))
		if l.Credit.ForgetReport(); !l.Identified {
			l.Nodes.board.Cluster.with(func(p *public.Pin) { p.Missed(l.Addr) })
			break
		}
		if l.Up {
			l.Nodes.lostFollower()
		}
		l.comeUp()
	case first.Kind == '-' && !l.greeted:
		return 0, fmt.Errorf("%w: %w", errNoLogin, nodesError(first.Text))
	case first.Kind == '-' && refusesPassword(first.Text): // see RenewLogins
		l.password = ""
	case first.Kind == '-':
		return 0, fmt.Errorf("the node answers %w", nodesError(first.Text))
	case isTotals(first):
		err = l.Nodes.board.Worker.HearFigures(l, first.Text)
	case !l.greeted:
		l.greeted = true
	case first.Kind == '$': // see listener.brief
		l.Briefed, _ = resp.ParseInt(first.Text)
		l.Nodes.Listener.Wake()
	case first.Kind == '+' && once.IsRoom(first.Text):
		err = l.hearRoom(first.Text)
	case first.Kind == '+' && l.Identified:
		l.Nodes.board.Cluster.with((*public.Pin).Heard)
	case first.Kind == '%' && !l.Identified:
		l.noteConfinable(reply)
		l.KnowsMoves = bytes.Contains(reply, []byte("\r\nmoves\r\n"))
		err = l.identify(reply)
	case first.Kind == '%':
		if err = l.Nodes.learn(l, reply); err == nil {
			l.comeUp()
		}
	case bytes.HasPrefix(reply, []byte(once.Granted)):
		err = l.hearGrant(reply)
	case string(reply) == once.Revoked:
		l.Nodes.dismiss()
	case first.Kind == '>' && l.Nodes.Listener.Take(l, reply):
	case first.Kind == '>' && l.version != 0:
		_, actives, _ := resp.CutReply(rest)
		err = l.Nodes.learn(l, actives)
	}
	return len(reply), err
}

func (l *Link) comeUp() {
	if l.Up {
		return
	}
	a := l.Nodes
	if l.trouble != nil {
		a.Config.Log.Info("linked to a node", "node", l.Addr, "user", a.User)
	}
	l.Up, l.trouble, l.redial, l.BackAt = true, nil, 0, a.Now
	a.Listener.Review()
	a.LinksUp.Add(1)
	a.board.Worker.NoteLink()
	a.traffic.ResumeLink(l)
}

// mostEagerLinks is the size of cluster above which a forwarder or courier dials a node only once it needs it. Every
// node has both, and one wave of role changes or messages can start them all. A thousand would dial a million links, whose
// handshakes keep the voters from hearing each other. Its own node is a seed, so it still follows the map.
const mostEagerLinks = 16

// demand says whether a request or a feed has wanted a link since that last failed.
type demand uint8

const (
	unasked demand = iota
	dormant        // unasked, and so not being dialled
	asked
)

func (l *Link) mayLieDormant() bool {
	return l.Nodes.InNode && len(l.Nodes.Links) > mostEagerLinks && !l.seed && l.StandbyFor == 0 && l.demand != asked
}

// NoteDemand has a dormant link dialled.
func (l *Link) NoteDemand() {
	if l.demand == dormant {
		l.task.Post()
	}
	l.demand = asked
}

func isTotals(e resp.Element) bool { return e.Kind == '+' && bytes.HasPrefix(e.Text, []byte("{")) }

// EndBrief has the node say when it has taken all that it has been told.
func (l *Link) EndBrief() {
	l.Briefs++
	l.Command("PING", strconv.FormatInt(l.Briefs, 10))
}
