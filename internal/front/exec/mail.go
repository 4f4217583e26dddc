package exec

import (
	"errors"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const maxMailBytes = record.MaxBytes - 1<<20

// Publish implements command.Channels.
func (x *Executor) Publish(m record.Message) (subscribers int, errText string) {
	if why := pubsub.NameRefusal(len(m.Channel)); why != "" {
		return 0, why
	}
	if why := x.Env.Audience.Refusal(&m); why != "" && !x.owed {
		return 0, why
	}
	if len(x.mail)+len(m.Channel)+len(m.Payload) > maxMailBytes {
		return 0, "ERR a transaction or script publishes at most 31 MiB"
	}
	x.mail = x.mail.With(&m)
	if len(x.mail) > SmallBytes && !x.Reserve(2*len(x.mail)) {
		x.mail = x.mail[:1] // the job is undone for want of memory
	}
	return x.Env.Audience.AudienceOf(&m), ""
}

// takeMail is called when a job that has published has run, with that error. Its reply runs from start to the end of out.
func (x *Executor) takeMail(j *Job, t *partition.Txn, out *[]byte, start int, err error) error {
	const keptBytes = 8 << 10
	mail := x.mail
	if x.mail = mail[:0]; cap(mail) > keptBytes {
		x.mail = nil
	}
	switch {
	case err != nil || x.Lacks != 0:
		return err
	case !j.Exec && j.Steps[0].Spec.Publishes(): // a letter, which has come home
	case j.Mails:
		return x.logMail(t, mail)
	default:
		*out = mail.Attach(*out, start)
		return nil
	}
	x.message = command.MessageOf(j.Steps[0].Args)
	switch {
	case x.Env.Keeper().Env.Settings.PartitionOf(pubsub.Home(x.message.Sharded, x.message.Channel)) != x.Env.Keeper().Env.Settings.PartitionOf(j.Slot):
		return errors.New("ERR the channel's home is not the partition that the request names")
	case t.Full != admit.None && t.Full != admit.Memory && !j.Owed:
		return errors.New(limitErrors[t.Full])
	}
	if t.Publish(&x.message); j.Stamp != nil {
		*out = append((*out)[:start], x.Env.HomeReplies.KeepReply(j.Stamp, &x.message, (*out)[start:])...)
	}
	return nil
}

// publishesBeside queues the answer to a message from an outbox, which needs no keys. It reports whether the job is such.
func (x *Executor) publishesBeside(j *Job, c *partition.Copy) bool {
	if j.Stamp == nil || j.Failure != "" || j.Exec || len(j.Steps) != 1 || !j.Steps[0].Spec.Publishes() {
		return false
	}
	m := command.MessageOf(j.Steps[0].Args)
	atHome := x.Env.Keeper().Env.Settings.PartitionOf(pubsub.Home(m.Sharded, m.Channel)) == c.ID()
	fits := pubsub.NameRefusal(len(m.Channel)) == "" && len(m.Channel)+len(m.Payload) <= maxMailBytes
	if !atHome || !fits {
		return false
	}
	var count resp.Writer
	count.Int(int64(x.Env.Audience.AudienceOf(&m)))
	reply := x.Env.HomeReplies.KeepReply(j.Stamp, &m, count.Buf)
	var g partition.Gate
	if !c.PublishBeside(j.Numbered, &m, j.Stamp, []byte(reply), &x.Request, &g) {
		return false
	}
	start := len(x.Out.Buf)
	x.giveAgain(reply)
	x.Hold(&g, start, true)
	return true
}

var errJammed = errors.New("UNAVAILABLE Too many messages are waiting for a channel's partition, and the command changed nothing")

// logMail puts mail in its job's record. It cannot be refused once that is saved, so this is where outboxes are bounded.
func (x *Executor) logMail(t *partition.Txn, mail pubsub.Mail) error {
	for m := range mail.All() {
		if x.Env.Jammed(pubsub.Home(m.Sharded, m.Channel)) {
			return errJammed
		}
		t.Mail(&m)
	}
	return nil
}

// MayPublish reports whether any of the job's commands may.
func (j *Job) MayPublish(scripts *script.Cache) bool {
	for i := range j.Steps {
		if st := &j.Steps[i]; st.Spec.MayPublish(st.Args, scripts) {
			return true
		}
	}
	return false
}

// Posting is the mail of a held reply.
type Posting struct {
	Way     pubsub.Way
	Mail    pubsub.Mail // of letters, until they are posted
	Bytes   int
	Home    int     // of a PUBLISH
	Reply   []byte  // to give if all goes well; nil for a PUBLISH, whose reply comes from its home
	Outcome *[]byte // nil until the courier has told it
	Settle  func()  // set once the client has been left in doubt of it
}

// HoldFree holds a reply that has no gate.
func (x *Executor) HoldFree(start int) *HeldReply {
	h := x.Hold(&partition.Gate{}, start, false)
	h.Free = true
	return h
}

// holdMail holds the reply of a job without keys, if it has mail.
func (x *Executor) holdMail(j *Job, start int) {
	if pubsub.HasMail(x.Out.Buf[start:]) {
		x.HoldFree(start).notePublications(j)
	}
}

// answers notes what a session needs to know of the reply's job.
func (h *HeldReply) answers(j *Job) {
	h.Watched = j.Watched
	h.notePublications(j)
}

func (h *HeldReply) notePublications(j *Job) {
	if j.Exec && !j.Tagged { // a gateway keeps its own
		for i := range j.Steps {
			h.Publications.Note(i, j.Steps[i].Spec, j.Steps[i].Args)
		}
	}
}

// Subscribers implements command.Channels.
func (x *Executor) Subscribers(cl *command.Client, sharded bool, channel []byte) int {
	if !x.isHome(sharded, channel) {
		return 0
	}
	return x.Env.Audience.Subscribers(cl, sharded, channel)
}

// Subscribed implements command.Channels.
func (x *Executor) Subscribed(cl *command.Client, sharded bool) []string {
	return slices.DeleteFunc(x.Env.Audience.Subscribed(cl, sharded), func(name string) bool { return !x.isHome(sharded, []byte(name)) })
}

// isHome reports whether the node is the active of a channel's home. Its replicas know the subscribers too, but cluster
// clients add up what all nodes say of them.
func (x *Executor) isHome(sharded bool, channel []byte) bool {
	m := x.Env.Map()
	return m != nil && m.Entries[m.PartitionOf(pubsub.Home(sharded, channel))].Active.Node == x.Env.Self()
}

// Patterns implements command.Channels.
func (x *Executor) Patterns() int { return x.Env.Audience.Patterns() }

// Topics implements command.Channels.
func (x *Executor) Topics() (channels, patterns int) { return x.Env.Audience.Topics() }
