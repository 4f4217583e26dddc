// Package auth knows the users and what each may do.
package auth

// Rights is a set of things that a user may do.
type Rights uint8

// The rights.
const (
	Data    Rights = 1 << iota // read and write keys
	Streams                    // follow changes
	Admin                      // operate the cluster

	All = Data | Streams | Admin
)
