package command

import (
	"bytes"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/resp"
)

// The channels of key events start with one of these, a database's number and "__:".
const (
	Keyspace = "__keyspace@"
	Keyevent = "__keyevent@"
)

// KeyChannel is the name of such a channel, taken apart.
type KeyChannel struct {
	OfKey    bool // Rest is a key, and not an event's name
	Database int
	Rest     []byte
}

// ParseKeyChannel reports false for the name of any other channel.
func ParseKeyChannel(name []byte) (k KeyChannel, ok bool) {
	if k.OfKey = bytes.HasPrefix(name, []byte(Keyspace)); !k.OfKey && !bytes.HasPrefix(name, []byte(Keyevent)) {
		return k, false
	}
	digits, rest, found := bytes.Cut(name[len(Keyspace):], []byte("__:"))
	database, valid := resp.ParseInt(digits)
	k.Database, k.Rest = int(database), rest
	return k, found && valid && 0 <= database && database < partmap.Databases
}
