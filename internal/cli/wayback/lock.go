package wayback

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cenkalti/backoff/v5"

	"example.com/baton/internal/cli/redisio"
)

// The lock is the operator's work: on each server, one user alone may write, and nothing is evicted. See also defaultuser.go.

// An unlocked says how a server is open to changes from elsewhere.
type unlocked string

func (u unlocked) Error() string { return string(u) }

// A look is what a locked primary said of itself. If two are equal, nobody can have lifted the lock in between.
type look struct {
	ForkedFrom string `json:"forked_from"` // changes when it takes over from another primary
	Edits      string `json:"edits"`       // its counts of the commands that change users or reset counts
	Evicted    int64  `json:"evicted"`
}

// looks are by run id.
type looks map[string]look

// checkLock returns an unlocked unless every primary is locked.
func (l *links) checkLock() (looks, error) {
	seen := looks{}
	for _, c := range l.conns {
		if err := checkWriters(c); err != nil {
			return nil, err
		}
		reply, err := c.Call("INFO", "all")
		info := redisio.ParseInfo(reply)
		switch policy := info["maxmemory_policy"]; {
		case err != nil:
			return nil, err
		case info["role"] != "master":
			return nil, fmt.Errorf("%s is no longer a primary", c.Addr)
		case policy != "noeviction":
			return nil, unlocked(fmt.Sprintf("%s may evict keys, since its maxmemory-policy is %s and not noeviction", c.Addr, policy))
		}
		var edits string
		for _, name := range [...]string{"acl|setuser", "acl|load", "config|resetstat", "acl"} { // Redis 6 has only the last
			edits += info["cmdstat_"+name] + ";"
		}
		seen[info["run_id"]] = look{info["master_replid2"], edits, info.Int("evicted_keys")}
	}
	return seen, nil
}

// checkWaiters is for servers before Redis 7.2, which let a pop that was waiting before the lock take its element.
func checkWaiters(c *redisio.Conn) error {
	reply, err := c.Call("INFO")
	info := redisio.ParseInfo(reply)
	if info.Int("blocked_clients") > 0 && !info.Since(7, 2) {
		return fmt.Errorf("a client is blocked on %s, and may yet pop an element: end it with CLIENT KILL", c.Addr)
	}
	return err
}

func checkWriters(c *redisio.Conn) error {
	others, err := otherWriters(c)
	if err != nil || len(others) == 0 {
		return err
	}
	return unlocked(fmt.Sprintf("the user %q may write to %s", others[0], c.Addr))
}

var errSharedUser = errors.New("the way back needs a user of its own in Redis, and the default user is everyone's: " +
	"make one with ACL SETUSER, and name it as in redis://USER@HOST")

// otherWriters lists the users that may write, besides the connection's own. One that is off counts, since its
// connections stay open, unless it is the default user, whose connections a Sealer closes.
func otherWriters(c *redisio.Conn) (users []string, _ error) {
	self, err := c.Call("ACL", "WHOAMI")
	if err != nil {
		return nil, fmt.Errorf("ask %s for its users: %w", c.Addr, err)
	}
	if string(redisio.Bytes(self)) == "default" {
		return nil, errSharedUser
	}
	lines, err := callForWords(c, "ACL", "LIST")
	if err != nil {
		return nil, fmt.Errorf("ask %s for its users: %w", c.Addr, err)
	}
	categories := map[string][]string{}
	for rule := range strings.FieldsSeq(withoutBrackets.Replace("+@write " + strings.Join(lines, " "))) {
		name := rule[1:]
		if strings.ContainsAny(rule[:1], "+-") && strings.HasPrefix(name, "@") && name != "@all" && categories[name] == nil {
			if categories[name], err = callForWords(c, "ACL", "CAT", name[1:]); err != nil {
				return nil, fmt.Errorf("ask %s for its commands: %w", c.Addr, err)
			}
		}
	}
	// Libraries of functions are no keys.
	categories["@write"] = slices.DeleteFunc(categories["@write"], func(name string) bool { return strings.HasPrefix(name, "function|") })
	for _, line := range lines {
		user, rules, _ := strings.Cut(strings.TrimPrefix(line, "user "), " ")
		switch isSelf, writes := user == string(redisio.Bytes(self)), mayWrite(rules, categories); {
		case isSelf && !writes:
			return nil, fmt.Errorf("the way back's own user %q may not write to %s", user, c.Addr)
		case !isSelf && writes && (user != "default" || !isOff(rules)):
			users = append(users, user)
		}
	}
	return users, nil
}

var withoutBrackets = strings.NewReplacer(")", "")

func callForWords(c *redisio.Conn, name string, args ...string) (words []string, _ error) {
	reply, err := c.Call(name, args...)
	for _, item := range redisio.Items(reply) {
		words = append(words, string(redisio.Bytes(item)))
	}
	return words, err
}

// mayWrite reports whether a user's rules leave it any command that writes, whatever its keys. Rules apply from left to
// right, and each selector, which is in brackets, starts afresh. categories has the commands of @write, and of those named.
func mayWrite(rules string, categories map[string][]string) bool {
	for selector := range strings.SplitSeq(withoutBrackets.Replace(rules), " (") {
		allowed := map[string]bool{}
		for rule := range strings.FieldsSeq(selector) {
			if rule[0] != '+' && rule[0] != '-' {
				continue
			}
			for _, command := range categories["@write"] {
				name := rule[1:]
				// A rule may name a command's family, or one first argument of it.
				related := strings.HasPrefix(command+"|", name+"|") || strings.HasPrefix(name, command+"|")
				if name == "@all" || related || slices.Contains(categories[name], command) {
					allowed[command] = rule[0] == '+'
				}
			}
		}
		if slices.Contains(slices.Collect(maps.Values(allowed)), true) {
			return true
		}
	}
	return false
}

// checkRedis fails unless Redis still has the seal, the lock, and every marker that it had.
func (f *follower) checkRedis() error {
	if err := f.checkSeal(); err != nil {
		return err
	}
	if _, err := f.lockHasHeld(); err != nil {
		return err
	}
	return f.read(slices.Collect(maps.Keys(f.markers)))
}

// lockHasHeld fails unless the lock holds now, and reports whether it is sure to have done so ever since the seal.
func (f *follower) lockHasHeld() (sure bool, _ error) {
	seen, err := f.checkLock()
	if why, lifted := errors.AsType[unlocked](err); lifted {
		return false, ending(why)
	}
	for runID, now := range seen {
		if then, known := f.seal.Looks[runID]; known && now.Evicted > then.Evicted {
			return false, ending("Redis has evicted keys")
		}
	}
	return maps.Equal(seen, f.seal.Looks), err
}

const lockInDoubt = "Redis has restarted, failed over, or had its users or counts changed since it was sealed"

// vouch comes once Redis has every change. It fails unless Redis is sure to have nothing else.
func (f *follower) vouch() error {
	sure, err := f.lockHasHeld()
	if err != nil || sure {
		return err
	}
	return backoff.Permanent(errors.New("the way back has caught up, but " + lockInDoubt +
		": only baton import --verify can show that nothing else has written to it"))
}
