package across

import (
	"slices"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/storage/record"
)

// Each node has its own users. So a petition says whose it is, and the lender checks that user as the home has.

func (k kind) isPetition() bool { return k == lend || k == lendRoom || k == look || k == hold }

// callAsUser is Office.call for a transaction's message to a lender.
func (t *transaction) callAsUser(b *borrowing, message []byte, answer Answerer) {
	o, p, who := t.office, b.partition, t.req.Client.Labels()
	if !who.LoggedIn || !kind(message[0]).isPetition() {
		o.call(p, message, answer)
		return
	}
	head := record.AppendNumbers(record.AppendElement([]byte{byte(asUser)}, []byte(who.User)), uint64(b.rights&t.req.Job.Access.Rights))
	o.call(p, append(head, message...), func(status once.Status, reply []byte) {
		if status == once.Retry && string(reply) == errMalformed {
			o.call(p, message, answer)
		} else {
			answer(status, reply)
		}
	})
}

// rightsFor returns those that a command may use on its keys.
func rightsFor(st exec.Step) auth.Rights {
	if st.Spec.Write {
		return auth.Data
	}
	return auth.Read
}

func (o *Office) serveAsUser(p record.PartitionID, f *record.Fields, answer Answerer) {
	user, rights := string(f.Element()), auth.Rights(f.Number())|auth.Read
	message := f.Rest
	if f.Err != nil || len(message) == 0 || !kind(message[0]).isPetition() {
		answer(once.Retry, []byte(errMalformed))
		return
	}
	var why string
	switch own, database := o.env.Users().GrantOf(user), o.env.Keeper().Env.Settings.DatabaseOf(p); {
	case own.Rights&rights != rights, own.Limits != nil && !allowsKeys(own.Limits, message):
		why = command.ErrTextNoKey
	case !own.Limits.AllowsDatabase(database):
		why = command.NoDatabase(user, database)
	default:
		o.Serve(p, message, answer)
		return
	}
	answer(once.Done, (&grant{ruling: refused, text: []byte(why)}).encode())
}

// allowsKeys passes a malformed petition, which is refused when it is served.
func allowsKeys(limits *auth.Limits, message []byte) bool {
	f := &record.Fields{Rest: message[1:]}
	if kind(message[0]) == lendRoom {
		f.Number()
	}
	var p petition
	return !p.decode(f) || !slices.ContainsFunc(p.locked(), func(key []byte) bool { return !limits.AllowsKey(key) })
}
