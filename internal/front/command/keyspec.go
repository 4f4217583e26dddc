package command

import (
	"iter"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/store"
)

// keySpec says which arguments are keys: a fixed range, a counted run, or both; or else those that find gives.
type keySpec struct {
	first, last, step int // first is 0 if there is no range; last is -1 for the last argument
	countAt           int // the argument that counts the keys after it, or 0
	// count reads that argument. Each family of commands words its errors differently.
	count func(args [][]byte, at int) (n int, errText string)
	find  func(args [][]byte) (keys [][]byte, errText string)
}

// OneKey reports whether the command touches its first argument's key and no other.
func (s *Spec) OneKey() bool { return s.keys.last == 1 && s.keys.countAt == 0 }

// Slot says where a command belongs, given its database and arguments that have passed Lookup. If errText is set,
// answer that.
//
// In database 0, that is the one slot of all its keys, or -1 if it has none. A Keyed command always has some there.
// In another, it is the slot of its first key, or else the database's first. Package partmap says how those are numbered.
func (s *Spec) Slot(database int, args [][]byte) (slot int, errText string) {
	k, first := &s.keys, partmap.FirstSlot(database)
	if s.OneKey() && len(args[1]) <= store.MaxKeyBytes {
		return first + resp.Slot(args[1]), ""
	}
	if k.countAt > 0 {
		if _, errText := k.count(args, k.countAt); errText != "" {
			return -1, errText
		}
	}
	if k.find != nil {
		if _, errText := k.find(args); errText != "" {
			return -1, errText
		}
	}
	slot = -1
	for key := range s.Keys(args) {
		if len(key) > store.MaxKeyBytes {
			return -1, errKeyTooLong
		}
		if slot < 0 {
			slot = first + resp.Slot(key)
		} else if database == 0 && resp.Slot(key) != slot {
			return -1, ErrTextCrossSlot
		}
	}
	if slot < 0 && database != 0 && (s.Scope == Keyed || s.Scope == Script) {
		return first, ""
	}
	return slot, ""
}

// FirstKey guesses at the first key in args, for a hint. It returns nil if s is, or takes no keys.
func (s *Spec) FirstKey(args [][]byte) []byte {
	switch {
	case s == nil:
	case s.keys.first > 0 && s.keys.first < len(args):
		return args[s.keys.first]
	case s.keys.countAt > 0 && s.keys.countAt+1 < len(args):
		return args[s.keys.countAt+1]
	}
	return nil
}

// Keys yields the keys in args, which have passed Lookup.
func (s *Spec) Keys(args [][]byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		k := &s.keys
		last := k.last
		if last < 0 {
			last += len(args)
		}
		for i := k.first; 0 < i && i <= last; i += k.step {
			if !yield(args[i]) {
				return
			}
		}
		for _, key := range k.movable(args) {
			if !yield(key) {
				return
			}
		}
	}
}

// moves reports whether the keys' places depend on the arguments.
func (k *keySpec) moves() bool { return k.countAt > 0 || k.find != nil }

func (k *keySpec) movable(args [][]byte) (keys [][]byte) {
	if k.find != nil {
		keys, _ = k.find(args)
	} else if k.countAt > 0 {
		n, _ := k.count(args, k.countAt)
		keys = args[k.countAt+1:][:n]
	}
	return keys
}

// counted splits the arguments after the count at Args[at], which has passed Slot.
func (c *Call) counted(at int) (keys, rest [][]byte) {
	n, _ := resp.ParseInt(c.Args[at])
	return c.Args[at+1:][:n], c.Args[at+1:][n:]
}

const (
	errNoKeys      = "ERR numkeys should be greater than 0"
	errTooManyKeys = "ERR Number of keys can't be greater than number of args"
)

func countScriptKeys(args [][]byte, at int) (int, string) {
	switch n, ok := resp.ParseInt(args[at]); {
	case !ok:
		return 0, ErrTextNotInteger
	case n >= int64(len(args)-at):
		return 0, errTooManyKeys
	case n < 0:
		return 0, "ERR Number of keys can't be negative"
	default:
		return int(n), ""
	}
}

func countSortedSets(args [][]byte, at int) (int, string) {
	switch n, ok := resp.ParseInt(args[at]); {
	case !ok:
		return 0, ErrTextNotInteger
	case n < 1:
		return 0, "ERR at least 1 input key is needed for '" + byName.find(args[0]).Name + "' command"
	case n >= int64(len(args)-at):
		return 0, ErrTextSyntax
	default:
		return int(n), ""
	}
}

func countSets(args [][]byte, at int) (int, string) {
	return countPositive(args[at], len(args)-at-1, errTooManyKeys)
}

// countPopKeys leaves room for the argument that says which end to pop.
func countPopKeys(args [][]byte, at int) (int, string) {
	return countPositive(args[at], len(args)-at-2, ErrTextSyntax)
}

func countPositive(arg []byte, most int, errTooMany string) (int, string) {
	switch n, ok := resp.ParseInt(arg); {
	case !ok || n < 1:
		return 0, errNoKeys
	case n > int64(most):
		return 0, errTooMany
	default:
		return int(n), ""
	}
}
