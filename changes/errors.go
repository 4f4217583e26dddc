package changes

import (
	"errors"
	"fmt"
	"strings"

	"example.com/baton/client"
)

// ErrClosed is returned by a Consumer after Close.
var ErrClosed = errors.New("the consumer is closed")

// WrongHistoryError means that a position belongs to another cluster's data.
type WrongHistoryError struct {
	Partition int
	Position  ID // the position's history
	Cluster   ID // the cluster's, or 0 if it did not say
}

func (e *WrongHistoryError) Error() string {
	return fmt.Sprintf("the position of partition %d is from history %v, and this cluster holds other data", e.Partition, e.Position)
}

// MismatchError means that a name was first used with other Prefixes or another Resync. Going on
// would commit past changes that its other processes want.
type MismatchError struct{ Name, Problem string }

func (e *MismatchError) Error() string {
	return fmt.Sprintf("consumer %q: %s; use the same options, choose another name, or forget this one", e.Name, e.Problem)
}

// ForgottenError means that the name was forgotten after this process had joined it. Its positions are gone, so a
// process that joins now starts a new name.
type ForgottenError struct{ Name string }

func (e *ForgottenError) Error() string {
	return fmt.Sprintf("consumer %q has been forgotten since this process joined it; joining again starts it afresh", e.Name)
}

// UnsureError means that a name which starts from Now is unknown to a cluster that may have lost it. See Config.IfUnsure.
type UnsureError struct{ Name string }

func (e *UnsureError) Error() string {
	return fmt.Sprintf("consumer %q may be new, or may have been lost in a restore or a recovery", e.Name)
}

// UnsupportedError means that the next change is of a Redis stream, and Config.RedisStreams is not set.
type UnsupportedError struct{ Problem string }

func (e *UnsupportedError) Error() string { return e.Problem }

// refusal gives a refusal of the name or the options its type, and passes any other error on.
func (c *Config) refusal(refused error) error {
	switch client.Code(refused) {
	case "MISMATCH":
		return &MismatchError{c.Name, strings.TrimPrefix(client.Message(refused), "MISMATCH ")}
	case "FORGOTTEN":
		return &ForgottenError{c.Name}
	case "UNSUPPORTED":
		return &UnsupportedError{strings.TrimPrefix(client.Message(refused), "UNSUPPORTED ")}
	case "UNSURE":
		return &UnsureError{c.Name}
	}
	return refused
}

// ContinuityError means that a stream had a gap, a duplicate or an event out of place. That is a
// bug in the server. The event is withheld and the Consumer stops.
type ContinuityError struct {
	Partition int
	After     Position // the last sound position
	Problem   string
}

func (e *ContinuityError) Error() string {
	return fmt.Sprintf("the stream of partition %d is broken after sequence %d: %s", e.Partition, e.After.Seq, e.Problem)
}

// The errors of a connection.
type (
	// AuthError means that a node refused the user, the password or the command, or wants a password or TLS.
	AuthError = client.AuthError
	// ServerError is any other refusal by a node.
	ServerError = client.ServerError
	// ProtocolError means that a reply could not be understood.
	ProtocolError = client.ProtocolError
)

func malformed(format string, args ...any) error {
	return &ProtocolError{Problem: fmt.Sprintf(format, args...)}
}

// busy reports whether a node's refusal may pass. UNKNOWN counts, since every command that this
// package sends is safe to repeat.
func busy(err error) bool { return client.Busy(err) || client.Code(err) == "UNKNOWN" }

// hopeless reports whether an error that broke a connection would break the next one too.
func hopeless(err error) bool {
	_, protocol := errors.AsType[*ProtocolError](err)
	return protocol || client.Code(err) != "" && !busy(err)
}
