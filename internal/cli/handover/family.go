package handover

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/script"
)

// askAgainTime is how soon a question is repeated, since a gateway that passes its socket on drops those that it has read.
const askAgainTime = 50 * time.Millisecond

// Family is a gateway, with its ties to other processes. It implements moving.Relatives.
type Family struct {
	Gateway *gateway.Gateway
	Keeper  *Keeper // or nil

	predecessor *Predecessor // or nil
	successor   atomic.Pointer[Successor]
}

// Survey implements moving.Relatives.
func (f *Family) Survey(scripts bool) []pubsub.Pending { return f.surveyFor(nil, scripts) }

// surveyFor leaves out the relative that has asked, if any. It goes from old gateways to new ones, as connections do, and
// so misses none that moves meanwhile.
func (f *Family) surveyFor(asker *relative, scripts bool) (all []pubsub.Pending) {
	asked := map[*relative]bool{asker: true}
	for elder := f.predecessor.nextToAsk(asked); elder != nil; elder = f.predecessor.nextToAsk(asked) {
		all = append(all, elder.ask(scripts)...)
	}
	all = append(all, f.Gateway.Pending()...)
	if next := f.successor.Load(); next != nil {
		next.awaitTaken()
		if !asked[&next.relative] {
			all = append(all, next.ask(scripts)...)
		}
	}
	return all
}

// relative is a predecessor, an earlier gateway or a successor.
type relative struct {
	family  *Family
	wire    wire
	surveys bool          // it answers them, which one of an earlier release does not
	gone    chan struct{} // is closed when nothing more will be heard of it

	answers sync.Map    // of channels, by serial
	silent  atomic.Bool // it has left a question unanswered for a timeout, and is not asked until it answers

	sending sync.Mutex // makes a caller of sendScripts wait for the scripts that another is sending
	scripts sync.Map   // that it has had, by scriptKey
}

// join has the gateway's commands take the relative into account. The caller must call leave when it has gone.
func (r *relative) join() (leave func()) {
	remove := func() {}
	if r.surveys {
		remove = r.family.Gateway.AddRelative()
	}
	return func() {
		close(r.gone)
		remove()
	}
}

func (r *relative) ask(scripts bool) []pubsub.Pending {
	if !r.surveys || r.silent.Load() {
		return nil
	}
	question, answer := &survey{Serial: rand.Uint64(), Scripts: scripts}, make(chan []pubsub.Pending, 1)
	r.answers.Store(question.Serial, answer)
	defer r.answers.Delete(question.Serial)
	for timeout := time.After(r.family.Gateway.Config.Timeout); ; {
		go r.wire.say(&message{Survey: question}) //nolint:errcheck // if it fails, the relative is gone
		select {
		case pending := <-answer:
			return pending
		case <-r.gone:
			return nil
		case <-timeout:
			r.silent.Store(true)
			go r.wire.say(&message{Survey: question}) //nolint:errcheck // so that there is sure to be an answer after this
			return nil
		case <-time.After(askAgainTime):
		}
	}
}

// hear acts on the messages that go both ways.
func (r *relative) hear(m *message) {
	switch {
	case m.Script != nil:
		r.loadScript(m)
	case m.Survey != nil:
		go r.answer(m.Survey)
	case m.Surveyed != nil:
		r.silent.Store(false)
		if answer, waits := r.answers.LoadAndDelete(m.Surveyed.Serial); waits {
			answer.(chan []pubsub.Pending) <- m.Surveyed.Pending
		}
	}
}

func (r *relative) answer(question *survey) {
	pending := r.family.surveyFor(r, question.Scripts)
	if question.Scripts {
		_ = r.sendScripts() // if it fails, the relative is gone
	}
	_ = r.wire.say(&message{Surveyed: &surveyed{question.Serial, pending}})
}

// loadScript notes that the relative has it, or sending it back would undo a flush there.
func (r *relative) loadScript(m *message) {
	r.noteScript(scriptKey(script.Hash(m.Script), m))
	r.family.Gateway.Scripts().Restore(m.Owner, !m.Evaled, m.Script)
}

func (r *relative) noteScript(key string) (had bool) {
	if k := r.family.Keeper; k != nil {
		k.exchanged.Store(key, true)
	}
	_, had = r.scripts.Swap(key, true)
	return had
}

// LeaveScripts gives the successor, if there is one, those that it has not had. The gateway must have stopped.
func (f *Family) LeaveScripts() {
	if next := f.successor.Load(); next != nil {
		_ = next.wire.SetWriteDeadline(time.Now().Add(startTime))
		_ = next.sendScripts() // if it fails, the successor is gone
	}
}

func (r *relative) sendScripts() error {
	r.sending.Lock()
	defer r.sending.Unlock()
	for s := range r.family.Gateway.Scripts().All() {
		m := &message{Script: s.Source, Owner: s.Owner, Evaled: !s.Lasting}
		if had := r.noteScript(scriptKey(s.SHA1, m)); had {
			continue
		}
		if err := r.wire.say(m); err != nil {
			return err
		}
	}
	return nil
}

func scriptKey(hash string, m *message) string { return fmt.Sprint(hash, m.Evaled, m.Owner) }
