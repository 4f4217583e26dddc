package consume

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/baton/changes"
	"example.com/baton/client"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/base"
)

const (
	// defaultBlock is under the time for which stock clients wait for a reply.
	defaultBlock, maxBlock = time.Second, time.Minute
	defaultCount, maxCount = 1000, 1_000_000
	maxStall               = 24 * time.Hour
)

// A request is a parsed command.
type request struct {
	cursor
	block  time.Duration
	count  int
	config changes.Config // used only to join
}

// stallsAt returns when a client that makes no call after this one will have stalled.
func (r *request) stallsAt() time.Time {
	return time.Now().Add(r.block + cmp.Or(r.config.StallLimit, changes.DefaultStallLimit))
}

// beyond returns the refusal of a request that passes its user's limits, or "". The nodes may grant the user more.
func (r *request) beyond(call base.ConsumeCall) string {
	databases := r.config.Databases
	if len(databases) == 0 {
		databases = []int{0}
	}
	for _, database := range databases {
		if !call.Grant.Limits.AllowsDatabase(database) {
			return command.NoDatabase(call.User, database)
		}
	}
	var prefixes [][]byte
	for _, prefix := range r.config.Prefixes {
		prefixes = append(prefixes, []byte(prefix))
	}
	return cmp.Or(command.NameRefusal(call.Users, call.User, call.Grant.Limits, r.config.Name), command.FilterRefusal(call.User, call.Grant.Limits, prefixes))
}

var errSyntax = errors.New(command.ErrTextSyntax)

// parse returns errors that are ready to be replies.
func parse(args [][]byte) (r *request, err error) {
	r = &request{block: defaultBlock, count: defaultCount, config: changes.Config{Name: string(args[1]), Addrs: []string{""}}}
	if text := string(args[2]); text != "0" {
		if r.cursor, err = parseCursor(text); err != nil {
			return nil, err
		}
		r.config.Generation, r.config.LastCluster = r.generation, r.cluster
	}
	for rest := args[3:]; len(rest) > 0 && err == nil; {
		switch option := strings.ToUpper(string(rest[0])); {
		case option == "RESYNC":
			r.config.Resync, rest = true, rest[1:]
		case option == "TRANSACTIONS":
			r.config.Transactions, rest = true, rest[1:]
		case len(rest) == 1:
			err = errSyntax
		default:
			err, rest = r.set(option, string(rest[1])), rest[2:]
		}
	}
	if err != nil {
		return nil, err
	}
	if r.config.Name == "" {
		return nil, errors.New("ERR the consumer's name is empty")
	}
	if err := r.config.Check(); err != nil {
		return nil, fmt.Errorf("ERR %w", err)
	}
	return r, nil
}

func (r *request) set(option, value string) (err error) {
	within := func(least, most int64) int64 {
		n, malformed := strconv.ParseInt(value, 10, 64)
		if malformed != nil || n < least || n > most {
			err = fmt.Errorf("ERR %s takes a number from %d to %d", option, least, most)
		}
		return n
	}
	switch option {
	case "BLOCK":
		r.block = time.Duration(within(0, maxBlock.Milliseconds())) * time.Millisecond
	case "STALL":
		r.config.StallLimit = time.Duration(within(1, maxStall.Milliseconds())) * time.Millisecond
	case "COUNT":
		r.count = int(within(0, maxCount))
	case "DATABASE":
		if database := int(within(0, client.Databases-1)); !slices.Contains(r.config.Databases, database) {
			r.config.Databases = append(r.config.Databases, database)
		}
	case "PREFIX":
		r.config.Prefixes = append(r.config.Prefixes, value)
	case "ACCEPT":
		if r.config.AcceptByName(strings.ToLower(value)) != nil {
			return errSyntax
		}
	case "IFUNSURE":
		if r.config.IfUnsure.UnmarshalText([]byte(strings.ToLower(value))) != nil {
			err = errSyntax
		}
	case "FROM":
		if r.config.From.UnmarshalText([]byte(strings.ToLower(value))) != nil {
			err = errSyntax
		}
	default:
		err = errSyntax
	}
	return err
}
