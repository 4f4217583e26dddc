package command_test

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/storage/record"
)

// noSubscribers is the test node's channels. The gateway's tests have real ones.
type noSubscribers struct{}

func (noSubscribers) Publish(*command.Client, record.Message) (int, string) { return 0, "" }
func (noSubscribers) Subscribers(*command.Client, bool, []byte) int         { return 0 }
func (noSubscribers) Subscribed(*command.Client, bool) []string             { return nil }
func (noSubscribers) Patterns() int                                         { return 0 }
