package serve

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/front/auth"
)

// userTimeouts is a flag that lists users with their timeouts, with commas between them. It may be repeated.
type userTimeouts map[string]time.Duration

func (u *userTimeouts) Set(text string) error {
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || r == ' ' }) {
		equals := strings.LastIndex(item, "=")
		timeout, err := time.ParseDuration(item[equals+1:])
		if err != nil || equals < 1 {
			return fmt.Errorf("%q is not a user and a time, as in celery=50s", item)
		}
		if *u == nil {
			*u = userTimeouts{}
		}
		(*u)[item[:equals]] = timeout
	}
	return nil
}

func (u userTimeouts) String() string {
	var items []string
	for _, user := range u.users() {
		items = append(items, user+"="+u[user].String())
	}
	return strings.Join(items, ",")
}

func (userTimeouts) Type() string { return "user=duration,…" }

func (u userTimeouts) users() []string { return slices.Sorted(maps.Keys(u)) }

// check refuses one below the gateway's own, by which the gateway decides how much work to start.
func (u userTimeouts) check(least time.Duration) error {
	for _, user := range u.users() {
		if u[user] < least || u[user] > maxGatewayTimeout {
			return fmt.Errorf("--user-timeout of %s must be from --timeout, which is %s, to %s, not %s", user, least, maxGatewayTimeout, u[user])
		}
	}
	return nil
}

// checkNames is for the start only, so that a reload can still remove such a user.
func (u userTimeouts) checkNames(users auth.Users) error {
	for _, user := range u.users() {
		if _, exists := users[user]; !exists {
			return fmt.Errorf("--user-timeout names %s, who is not in --users-file", user)
		}
	}
	return nil
}
