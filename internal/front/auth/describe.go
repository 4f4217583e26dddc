package auth

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// Tags returns short texts that are equal on two nodes if a user has the same grant there, and the same passwords.
// They are salted, and too short to stand in for a password's digest.
func (u Users) Tags(name, salt string) (grant, passwords string) {
	known := u[name]
	grants := []string{fmt.Sprint("rights ", known.Rights)}
	for _, prefix := range known.Limits.Prefixes() {
		grants = append(grants, "prefix "+string(prefix))
	}
	for number := range databases {
		if known.Limits.AllowsDatabase(number) {
			grants = append(grants, fmt.Sprint("database ", number))
		}
	}
	var digests []string
	for _, digest := range known.digests {
		digests = append(digests, string(digest[:]))
	}
	return tag(salt+name, grants), tag(salt+name, digests)
}

// PasswordTags returns what Tags would give for each of a user's passwords alone, if it has several.
func (u Users) PasswordTags(name, salt string) (tags []string) {
	if digests := u[name].digests; len(digests) > 1 {
		for _, digest := range digests {
			tags = append(tags, tag(salt+name, []string{string(digest[:])}))
		}
	}
	return tags
}

func tag(salt string, set []string) string {
	slices.Sort(set)
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", salt, slices.Compact(set)))
	return fmt.Sprintf("%x", sum[:4])
}
