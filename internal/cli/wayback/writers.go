package wayback

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/baton/internal/cli/redisio"
)

// A writer is a user that may write.
type writer struct {
	name string
	// only has all that it may run, if that is no command of @write. Redis 8.8 leaves VADD out of that, as modules may theirs.
	only []string
}

// checkWriters returns an unlocked if another user may write. With mayLeak, it returns the writes outside @write instead.
// Earlier releases sealed such locks, and to refuse them now would end their ways back.
func checkWriters(c *redisio.Conn, mayLeak bool) (leaks []string, _ error) {
	others, err := otherWriters(c)
	for _, w := range others {
		why := fmt.Sprintf("the user %q may write to %s", w.name, c.Addr)
		switch {
		case w.only == nil:
			return nil, unlocked(why)
		case !mayLeak:
			return nil, unlocked(why + " by commands outside @write, so it also needs the rules -" + strings.ToLower(strings.Join(w.only, " -")))
		}
		leaks = append(leaks, w.only...)
	}
	return leaks, err
}

var errSharedUser = errors.New("the way back needs a user of its own in Redis, and the default user is everyone's: " +
	"make one with ACL SETUSER, and name it as in redis://USER@HOST")

// otherWriters lists the users that may write, besides the connection's own. One that is off counts, since its
// connections stay open, unless it is the default user, whose connections a Sealer closes.
func otherWriters(c *redisio.Conn) (users []writer, _ error) {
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
	all, err := c.Call("COMMAND")
	if err != nil {
		return nil, fmt.Errorf("ask %s for its commands: %w", c.Addr, err)
	}
	writes := slices.Compact(slices.Sorted(slices.Values(append(flaggedAsWrites(all), categories["@write"]...))))
	writes = slices.DeleteFunc(writes, func(name string) bool { return strings.HasPrefix(name, "function|") }) // libraries are no keys
	for _, line := range lines {
		user, rules, _ := strings.Cut(strings.TrimPrefix(line, "user "), " ")
		switch isSelf, may := user == string(redisio.Bytes(self)), allowed(rules, writes, categories); {
		case isSelf && len(may) == 0:
			return nil, fmt.Errorf("the way back's own user %q may not write to %s", user, c.Addr)
		case isSelf, len(may) == 0, user == "default" && isOff(rules):
		case slices.ContainsFunc(may, func(name string) bool { return slices.Contains(categories["@write"], name) }):
			users = append(users, writer{name: user})
		default:
			users = append(users, writer{user, may})
		}
	}
	return users, nil
}

// flaggedAsWrites goes through a reply of COMMAND.
func flaggedAsWrites(commands any) (names []string) {
	const nameAt, flagsAt, subcommandsAt = 0, 2, 9
	for _, command := range redisio.Items(commands) {
		for _, flag := range redisio.Items(redisio.Item(command, flagsAt)) {
			if string(redisio.Bytes(flag)) == "write" {
				names = append(names, string(redisio.Bytes(redisio.Item(command, nameAt))))
			}
		}
		names = append(names, flaggedAsWrites(redisio.Item(command, subcommandsAt))...)
	}
	return names
}

var withoutBrackets = strings.NewReplacer(")", "")

func callForWords(c *redisio.Conn, name string, args ...string) (words []string, _ error) {
	reply, err := c.Call(name, args...)
	for _, item := range redisio.Items(reply) {
		words = append(words, string(redisio.Bytes(item)))
	}
	return words, err
}

// allowed returns those of some commands that a user's rules leave it, whatever its keys. Rules apply from left to
// right, and each selector, which is in brackets, starts afresh. categories has the commands of those that they name.
func allowed(rules string, commands []string, categories map[string][]string) []string {
	selectors := strings.Split(withoutBrackets.Replace(rules), " (")
	return slices.DeleteFunc(slices.Clone(commands), func(command string) bool {
		return !slices.ContainsFunc(selectors, func(selector string) bool { return allows(selector, command, categories) })
	})
}

func allows(selector, command string, categories map[string][]string) (may bool) {
	own := strings.ToLower(command) + "|"
	for rule := range strings.FieldsSeq(selector) {
		if rule[0] != '+' && rule[0] != '-' {
			continue
		}
		// A rule may name a command's family, or one first argument of it.
		name, named := rule[1:], strings.ToLower(rule[1:])+"|"
		if name == "@all" || strings.HasPrefix(own, named) || strings.HasPrefix(named, own) || slices.Contains(categories[name], command) {
			may = rule[0] == '+'
		}
	}
	return may
}
