package changes

import (
	"errors"
	"fmt"
	"strings"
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

// mismatch gives a MISMATCH refusal its type, and passes any other error on.
func (c *Config) mismatch(refused error) error {
	if e, ok := errors.AsType[*ServerError](refused); ok && code(e) == "MISMATCH" {
		return &MismatchError{c.Name, strings.TrimPrefix(e.Message, "MISMATCH ")}
	}
	return refused
}

// AuthError means that a node refused the user or the password, or wants one.
type AuthError struct{ Addr, Message string }

func (e *AuthError) Error() string { return fmt.Sprintf("%s refused access: %q", e.Addr, e.Message) }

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

// ProtocolError means that a reply could not be understood.
type ProtocolError struct{ Problem string }

func (e *ProtocolError) Error() string { return "malformed reply: " + e.Problem }

func malformed(format string, args ...any) error {
	return &ProtocolError{fmt.Sprintf(format, args...)}
}

// ServerError is any other refusal by a node.
type ServerError struct{ Addr, Message string }

func (e *ServerError) Error() string { return fmt.Sprintf("%s answered %q", e.Addr, e.Message) }

// refusal gives an error reply its type.
func refusal(addr, message string) error {
	err := &ServerError{addr, message}
	switch code(err) {
	case "NOAUTH", "WRONGPASS", "NOPERM":
		return &AuthError{addr, message}
	}
	return err
}

// code returns the first word of a ServerError, and "" for any other error.
func code(err error) string {
	e, ok := errors.AsType[*ServerError](err)
	if !ok {
		return ""
	}
	word, _, _ := strings.Cut(e.Message, " ")
	return word
}

// busy reports whether a node's refusal may pass. UNKNOWN counts, since every command that this
// package sends is safe to repeat.
func busy(err error) bool {
	switch code(err) {
	case "TRYAGAIN", "CLUSTERDOWN", "LOADING", "UNKNOWN":
		return true
	case "ERR":
		return strings.Contains(err.Error(), "max number of clients")
	}
	return false
}

// hopeless reports whether an error that broke a connection would break the next one too.
func hopeless(err error) bool {
	_, auth := errors.AsType[*AuthError](err)
	_, protocol := errors.AsType[*ProtocolError](err)
	return auth || protocol || code(err) != "" && !busy(err)
}
