package command

import (
	"fmt"
	"slices"
	"strings"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/storage/record"
)

// A user's limits are checked where its rights are, in Client.permit, which every command passes: on a connection, in a
// transaction or script, and on a link. So a command needs no check of its own if its row in the table names its keys.
// Whatever shows keys that the client did not name must ask MaySee.

// ErrTextNoKey refuses a key that is outside the user's prefixes.
const ErrTextNoKey = "NOPERM No permissions to access a key"

// ErrTextNoChannel does so for a channel.
const ErrTextNoChannel = "NOPERM No permissions to access a channel"

// AllowsMessage reports whether a user with some limits may hear or publish a message. A key event goes by its key and
// database, and any other message as if its channel were a key.
func AllowsMessage(l *auth.Limits, m *record.Message) bool {
	if l == nil {
		return true
	}
	k, ok := ParseKeyChannel(m.Channel)
	switch {
	case !ok:
		return l.AllowsKey(m.Channel)
	case k.OfKey:
		return l.AllowsDatabase(k.Database) && l.AllowsKey(k.Rest)
	}
	return l.AllowsDatabase(k.Database) && l.AllowsKey(m.Payload)
}

// MaySee reports whether the client's user may know of a key.
func (cl *Client) MaySee(key []byte) bool { return cl.Limits.AllowsKey(key) }

// Scripts returns a cache as the client's user sees it.
func (cl *Client) Scripts(cache *script.Cache) script.View {
	if cl.Limits == nil {
		return cache.For(script.Unlimited)
	}
	return cache.For(script.Owner(cl.labels.Load().User))
}

// LoadedScripts is Scripts for SCRIPT LOAD.
func (cl *Client) LoadedScripts(cache *script.Cache) script.View {
	if cl.Limits == nil {
		return cache.For(script.Everyone).Lasting()
	}
	return cl.Scripts(cache).Lasting()
}

// NoDatabase is the error for a database that the client's user may not use.
func (cl *Client) NoDatabase(database int) string {
	return NoDatabase(cl.Labels().User, database)
}

// NoDatabase is the error for a database that a user may not use.
func NoDatabase(user string, database int) string {
	return fmt.Sprint("NOPERM User ", user, noDatabaseWords, database)
}

const noDatabaseWords = " has no permissions to use database "

// FilterRefusal is the error for a stream whose prefixes could show keys outside its user's, or "".
func FilterRefusal(user string, limits *auth.Limits, prefixes [][]byte) string {
	hidden := func(prefix []byte) bool { return !limits.AllowsKey(prefix) }
	if len(prefixes) == 0 && hidden(nil) || slices.ContainsFunc(prefixes, hidden) {
		return fmt.Sprintf("NOPERM User %s must ask for prefixes that start with one of %q", user, limits.Prefixes())
	}
	return ""
}

// NameRefusal is the error for a consumer's name that is not its user's, or "". A limited user has names of its own,
// since whoever can claim a name can depose its processes and move it past changes that it never got.
func NameRefusal(users auth.Users, user string, limits *auth.Limits, name string) string {
	if limits == nil {
		return ""
	}
	if name != user && !strings.HasPrefix(name, user+":") {
		return "NOPERM User " + user + " is limited, so its consumers must be named " + user + " or start with " + user + ":"
	}
	for owner := name; owner != user; owner = owner[:strings.LastIndexByte(owner, ':')] {
		if users.GrantOf(owner).Rights != 0 {
			return "NOPERM User " + user + " is limited, and that name belongs to the user " + owner
		}
	}
	return ""
}

// Regrant gives a client what its user has now. It reports false, and changes nothing, if that would take anything
// away: the connection must then be closed, and with it its streams and queued commands.
// One that has not logged in, such as most peers, has nothing to lose.
func (cl *Client) Regrant(users auth.Users) (kept bool) {
	if cl.LostRights(users) {
		return false
	}
	if cl.Labels().LoggedIn {
		cl.setGrant(users.GrantOf(cl.Labels().User))
	}
	return true
}

// Confine keeps the client within a grant, in place of any earlier one, whatever its user has or gains.
func (cl *Client) Confine(ceiling auth.Grant, users auth.Users) {
	cl.ceiling = &ceiling
	cl.setGrant(users.GrantOf(cl.Labels().User))
}

// Confined reports whether Confine has been called.
func (cl *Client) Confined() bool { return cl.ceiling != nil }

// RefusalUnder returns the error that a command would get if the client's user had another grant, or "".
func (cl *Client) RefusalUnder(grant auth.Grant, s *Spec, args [][]byte) string {
	other := Client{Access: Access{Grant: grant}, database: cl.database}
	other.labels.Store(cl.labels.Load())
	return other.permit(s, args)
}

func (cl *Client) setGrant(ofUser auth.Grant) {
	if cl.Grant = ofUser; cl.ceiling != nil {
		cl.Grant = ofUser.Within(*cl.ceiling)
	}
}

// LostRights reports whether the client may do anything that its user no longer may.
func (cl *Client) LostRights(users auth.Users) bool {
	return cl.Labels().LoggedIn && !users.GrantOf(cl.Labels().User).Covers(cl.Grant)
}

// LostPassword reports whether the password that the client logged in with has been removed.
func (cl *Client) LostPassword(users auth.Users) bool {
	l := cl.Labels()
	return l.LoggedIn && !users.Accepts(l.User, auth.ProofOf(cl.Password()))
}

// checkLimits returns the error for a command that would reach beyond the user's limits, or "".
func (cl *Client) checkLimits(s *Spec, args [][]byte) (errText string) {
	database, reaches := cl.database, s.Scope == Keyed || s.Scope == Sweep || s.Scope == Script || s.Name == "watch"
	if s.Name == "select" {
		number, ok := resp.ParseInt(args[1])
		database, reaches = int(number), ok && 0 <= number && number < partmap.Databases
	}
	if reaches && !cl.Limits.AllowsDatabase(database) {
		return cl.NoDatabase(database)
	}
	if s.Name == "baton|sweep" { // which names a partition of any database
		return "NOPERM User " + cl.Labels().User + " is limited, and this command is for nodes"
	}
	if s.Sweeps() && len(cl.Limits.Prefixes()) > 0 && s.Name != "scan" && s.Name != "keys" && s.Name != "dbsize" {
		return "NOPERM User " + cl.Labels().User + " is limited to some keys, and the '" + s.Name + "' command covers all"
	}
	if s.Publishes() && !AllowsMessage(cl.Limits, new(MessageOf(args))) {
		return ErrTextNoChannel
	}
	for key := range s.Keys(args) {
		if !cl.MaySee(key) {
			return ErrTextNoKey
		}
	}
	return ""
}
