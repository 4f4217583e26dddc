package link

// Traffic is the queues that an account's links carry.
type Traffic interface {
	// MakeQueues is called for the first map.
	MakeQueues()
	// Reroute is given a node's news of the map, and returns what sends the queues that may go on.
	Reroute(from *Link, news News, fresh, whole bool) (resume func())
	// TakeAnswers acts on some answers at the start of a link's input, and returns their length. The error is about what follows.
	TakeAnswers(from *Link, input []byte) (length int, err error)
	// LoseLink says that nothing which a link has sent will be answered.
	LoseLink(*Link)
	// ResumeLink says that a link takes requests again.
	ResumeLink(*Link)
	// Needs reports whether any request is for a link.
	Needs(*Link) bool
}

// Listener is the listener of an account's subscribers.
type Listener interface {
	// Review is called when the map or a link has changed, and wake when a node has said more of itself.
	Review()
	Wake()
	// Take acts on a push, and reports whether it was a notice.
	Take(from *Link, push []byte) bool
	LostLink(*Link)
	// LoseFeedsOf is for a node that has refused the topics.
	LoseFeedsOf(*Link)
}

// deaf is the hearer of an account that has had no subscriber.
type deaf struct{}

func (deaf) Review()                 {}
func (deaf) Wake()                   {}
func (deaf) Take(*Link, []byte) bool { return false }
func (deaf) LostLink(*Link)          {}
func (deaf) LoseFeedsOf(*Link)       {}

// Worker is the worker of some accounts.
type Worker interface {
	// DrainClientsOf closes the connections that depend on a login.
	DrainClientsOf(*Nodes)
	// FollowRestore has every worker leave the cluster that a restore has replaced.
	FollowRestore()
	// NoteLink is called when a link comes up.
	NoteLink()
	// HearFigures takes a node's answer to a report.
	HearFigures(from *Link, text []byte) error
}
