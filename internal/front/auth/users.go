package auth

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// DefaultUser is the user of a client that gives only a password.
const DefaultUser = "default"

var rightNames = map[string]Rights{"read": Read, "data": Data, "streams": Streams, "admin": Admin, "all": All}

// Users is who may use a node. With no users the node is open: the default user
// needs no password and has every right.
type Users map[string]user

type user struct {
	digests [][sha256.Size]byte // of its password, or of both during a rotation
	Grant
}

// maxPasswords lets clients change to a new password while the old one still works.
const maxPasswords = 2

// Open reports whether clients need no password.
func (u Users) Open() bool { return len(u) == 0 }

// GrantOf returns what a user may do once it has logged in.
func (u Users) GrantOf(name string) Grant {
	if u.Open() && name == DefaultUser {
		return Grant{Rights: All}
	}
	return u[name].Grant
}

// Authenticate returns a user's rights, or none for a wrong name or password.
// It compares digests, so its time tells nothing of the password or its length.
func (u Users) Authenticate(name, password string) Rights {
	if u.Open() {
		return u.GrantOf(name).Rights
	}
	known, digest, matches := u[name], sha256.Sum256([]byte(password)), 0
	for _, candidate := range known.digests {
		matches |= subtle.ConstantTimeCompare(candidate[:], digest[:])
	}
	if matches == 0 || password == "" {
		return 0
	}
	return known.Rights
}

// Proof stands for a password that a client has given.
type Proof [sha256.Size]byte

// ProofOf returns a password's.
func ProofOf(password string) Proof { return sha256.Sum256([]byte(password)) }

// Accepts reports whether a user still has a password.
func (u Users) Accepts(name string, p Proof) bool {
	return u.Open() || slices.Contains(u[name].digests, [sha256.Size]byte(p))
}

// Rotating reports whether any user has two passwords.
func (u Users) Rotating() bool {
	for _, known := range u {
		if len(known.digests) == maxPasswords {
			return true
		}
	}
	return false
}

// IsOld reports whether a password is the first of a user's two, which a rotation is to remove.
func (u Users) IsOld(name, password string) bool {
	digests := u[name].digests
	return len(digests) == maxPasswords && digests[0] != digests[1] && Proof(digests[0]) == ProofOf(password)
}

// SetPassword gives the default user every right, and a password or two.
func (u Users) SetPassword(passwords ...string) error {
	if _, ok := u[DefaultUser]; ok {
		return errors.New(`the users file has a user "default", so no other password may be set for it`)
	}
	added := user{Grant: Grant{Rights: All}}
	for _, password := range passwords {
		added.digests = append(added.digests, sha256.Sum256([]byte(password)))
	}
	u[DefaultUser] = added
	return nil
}

// ParseUsers reads a users file. Its errors quote nothing, since any word of a
// mistyped line may be a password. A user's second password has a line of its own.
//
//	# name   rights        password, or sha256: and its digest in hexadecimal; any limits
//	shop     data          kJ8mQ2vXw9  prefix=cart: prefix=seat: databases=0,2
//	indexer  data,streams  sha256:9f86d081…
func ParseUsers(text string) (Users, error) {
	users, number := Users{}, 0
	for line := range strings.Lines(text) {
		number++
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0][0] == '#' {
			continue
		}
		if err := users.add(fields); err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
	}
	if len(users) == 0 {
		return nil, errors.New("it lists no user")
	}
	return users, nil
}

func (u Users) add(fields []string) error {
	if len(fields) < 3 {
		return fmt.Errorf("want three words (name, rights, password), not %d", len(fields))
	}
	if strings.ContainsFunc(fields[0]+fields[2], isInvisible) {
		return errors.New("the name or the password has an invisible character")
	}
	if strings.ContainsFunc(strings.Join(fields[3:], ""), isInvisible) {
		return errors.New("a limit has an invisible character")
	}
	if fields[2][0] == '#' {
		return errors.New("the password starts with #, like a comment: if it is meant, give sha256: and its digest")
	}
	if strings.HasPrefix(strings.ToLower(fields[2]), "sha256:") && !strings.HasPrefix(fields[2], "sha256:") {
		return errors.New("write sha256: in lower case, or the digest itself would be the password")
	}
	grant, err := ParseGrant(fields[1], fields[3:])
	if err != nil {
		return err
	}
	digest := sha256.Sum256([]byte(fields[2]))
	if digits, ok := strings.CutPrefix(fields[2], "sha256:"); ok {
		decoded, err := hex.DecodeString(digits)
		if err != nil || len(decoded) != sha256.Size {
			return errors.New("sha256: must be followed by 64 hexadecimal digits")
		}
		copy(digest[:], decoded)
	}
	switch earlier, listed := u[fields[0]]; {
	case listed && (!earlier.Covers(grant) || !grant.Covers(earlier.Grant)):
		return errors.New("this user is listed twice, with different rights or limits")
	case len(earlier.digests) == maxPasswords:
		return errors.New("this user has two passwords already")
	default:
		u[fields[0]] = user{append(earlier.digests, digest), grant}
		return nil
	}
}

// isInvisible is true of what pasting leaves behind, such as a space of no width or a byte order mark.
func isInvisible(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Cf) }
