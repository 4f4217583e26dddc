package auth

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

// DefaultUser is the user of a client that gives only a password.
const DefaultUser = "default"

var rightNames = map[string]Rights{"data": Data, "streams": Streams, "admin": Admin, "all": All}

// Users is who may use a node. With no users the node is open: the default user
// needs no password and has every right.
type Users map[string]user

type user struct {
	digest [sha256.Size]byte
	rights Rights
}

// Authenticate returns a user's rights, or none for a wrong name or password.
// It compares digests, so its time tells nothing of the password or its length.
func (u Users) Authenticate(name, password string) Rights {
	if len(u) == 0 && name == DefaultUser {
		return All
	}
	known, digest := u[name], sha256.Sum256([]byte(password))
	if subtle.ConstantTimeCompare(known.digest[:], digest[:]) == 0 || password == "" {
		return 0
	}
	return known.rights
}

// SetPassword gives the default user a password and every right.
func (u Users) SetPassword(password string) error {
	if _, ok := u[DefaultUser]; ok {
		return errors.New(`the users file has a user "default", so no other password may be set for it`)
	}
	u[DefaultUser] = user{sha256.Sum256([]byte(password)), All}
	return nil
}

// ParseUsers reads a users file. Its errors quote nothing, since any word of a
// mistyped line may be a password.
//
//	# name   rights        password, or sha256: and its digest in hexadecimal
//	shop     data          kJ8mQ2vXw9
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
	if len(fields) != 3 {
		return fmt.Errorf("want three words (name, rights, password), not %d", len(fields))
	}
	if _, ok := u[fields[0]]; ok {
		return errors.New("this user is listed twice")
	}
	added := user{digest: sha256.Sum256([]byte(fields[2]))}
	for name := range strings.SplitSeq(fields[1], ",") {
		right, ok := rightNames[name]
		if !ok {
			return errors.New("the rights must be data, streams, admin or all, joined by commas")
		}
		added.rights |= right
	}
	if digits, ok := strings.CutPrefix(fields[2], "sha256:"); ok {
		digest, err := hex.DecodeString(digits)
		if err != nil || len(digest) != sha256.Size {
			return errors.New("sha256: must be followed by 64 hexadecimal digits")
		}
		copy(added.digest[:], digest)
	}
	u[fields[0]] = added
	return nil
}
