package across

import (
	"slices"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/storage/record"
)

// Each node has its own users. So a petition says whose it is, and the lender checks that login as the home has.

func (k kind) isPetition() bool {
	return k == lend || k == lendRoom || k == lendShared || k == look || k == hold || k == sight
}

// callAsUser is Office.call for a transaction's message to a lender.
func (t *transaction) callAsUser(b *share, message []byte, answer Answerer) {
	o, p, who := t.office, b.partition, t.req.Client.Labels()
	if !who.LoggedIn || !kind(message[0]).isPetition() {
		o.call(p, message, answer)
		return
	}
	proof := auth.ProofOf(t.req.Client.Password())
	head := record.AppendElement(record.AppendElement([]byte{byte(asUser)}, []byte(who.User)), proof[:])
	head = record.AppendNumbers(head, uint64(b.rights()&t.req.Job.Access.Rights))
	o.call(p, append(head, message...), func(status once.Status, reply []byte) {
		if status == once.Retry && string(reply) == errMalformed {
			o.call(p, message, answer)
		} else {
			answer(status, reply)
		}
	})
}

// usage is what a transaction may do to one partition's keys.
type usage struct {
	commandWrites, scriptMayWrite bool
	// onlyReads says that the lender has refused it the right to write, which its scripts may not need.
	onlyReads bool
}

func (u *usage) noteUse(s *command.Spec) {
	if s.Write && s.Scope == command.Script {
		u.scriptMayWrite = true
	} else if s.Write {
		u.commandWrites = true
	}
}

func (u *usage) rights() auth.Rights {
	if u.commandWrites || u.scriptMayWrite && !u.onlyReads {
		return auth.Data
	}
	return auth.Read
}

// mayAskForLess reports whether a lender that has refused might still let the transaction read.
func (b *borrowing) mayAskForLess() bool {
	return b.scriptMayWrite && !b.commandWrites && !b.onlyReads && string(b.text) == command.ErrTextNoKey
}

func (o *Office) serveAsUser(p record.PartitionID, f *record.Fields, answer Answerer) {
	user, proof, rights := string(f.Element()), f.Element(), auth.Rights(f.Number())|auth.Read
	message := f.Rest
	if f.Err != nil || len(proof) != len(auth.Proof{}) || len(message) == 0 || !kind(message[0]).isPetition() {
		answer(once.Retry, []byte(errMalformed))
		return
	}
	var why string
	users := o.env.Users()
	switch own, database := users.GrantOf(user), o.env.Keeper().Env.Settings.DatabaseOf(p); {
	case !users.Accepts(user, auth.Proof(proof)), own.Rights&rights != rights, own.Limits != nil && !allowsKeys(own.Limits, message):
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
	var p petition
	return !p.decode(kind(message[0]), &record.Fields{Rest: message[1:]}) || !slices.ContainsFunc(p.locked(), func(key []byte) bool { return !limits.AllowsKey(key) })
}
