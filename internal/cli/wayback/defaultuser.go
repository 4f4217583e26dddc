package wayback

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/baton/internal/cli/redisio"
)

// Valkey and older versions of Redis replay the transactions in an append-only file with the default user's rights, and
// drop what that may not do. Scripts are logged as transactions too. So that user is locked by being turned off, with all its rights.

const howToLockDefault = "ACL SETUSER default off, CLIENT KILL USER default, and ACL SETUSER default ~* +@all"

func isOff(rules string) bool { return slices.Contains(strings.Fields(rules), "off") }

// mayDoAll reports whether some rules allow every command on every key, in every database.
func mayDoAll(rules string) bool {
	root, _, _ := strings.Cut(rules, " (")
	words := strings.Fields(root)
	return slices.Contains(words, "~*") && slices.Contains(words, "+@all") && !slices.ContainsFunc(words, func(rule string) bool {
		return rule[0] == '-' || rule == "resetdbs" || strings.HasPrefix(rule, "db=")
	})
}

func defaultRules(c *redisio.Conn) (string, error) {
	lines, err := callForWords(c, "ACL", "LIST")
	if err != nil {
		return "", fmt.Errorf("ask %s for its users: %w", c.Addr, err)
	}
	for _, line := range lines {
		if rules, found := strings.CutPrefix(line, "user default "); found {
			return rules, nil
		}
	}
	return "", nil
}

// shutOutDefault closes the connections that the default user has from before it was turned off. Looking would not
// do: CLIENT LIST shows one that has not logged in just the same.
func shutOutDefault(c *redisio.Conn) error {
	rules, err := defaultRules(c)
	if err != nil || !isOff(rules) || !strings.Contains(rules, " +") {
		return err
	}
	for _, kind := range [...]string{"normal", "pubsub"} { // but no replica's link
		if _, err := c.Call("CLIENT", "KILL", "USER", "default", "TYPE", kind); err != nil {
			return fmt.Errorf("close the default user's connections to %s: %w", c.Addr, err)
		}
	}
	return nil
}

// checkRestarts fails if the lock would cost any server its data at a restart.
func (l *links) checkRestarts(ctx context.Context) error {
	for _, addr := range l.redis.Servers() {
		c, err := l.redis.Dial(ctx, addr, redisPatience)
		if err == nil {
			err = checkRestart(c)
		}
		if c.Close(); err != nil {
			return err
		}
	}
	return nil
}

func checkRestart(c *redisio.Conn) error {
	reply, err := c.Call("INFO")
	if info := redisio.ParseInfo(reply); err != nil || info.Int("aof_enabled") == 0 || info.Since(8, 8) {
		return err
	}
	rules, err := defaultRules(c)
	if err != nil || mayDoAll(rules) {
		return err
	}
	return fmt.Errorf("%s would drop the transactions and scripts in its append-only file at a restart, since its default user lacks rights. "+
		"Before any server restarts, give its replicas a masteruser, and run on each %s. Then save that with CONFIG REWRITE or ACL SAVE", c.Addr, howToLockDefault)
}
