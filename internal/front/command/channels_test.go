package command_test

import (
	"testing"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/storage/record"
)

// noSubscribers is the test node's channels. The gateway's tests have real ones.
type noSubscribers struct{}

func (noSubscribers) Publish(*command.Client, record.Message) (int, string) { return 0, "" }
func (noSubscribers) Subscribers(*command.Client, bool, []byte) int         { return 0 }
func (noSubscribers) Subscribed(*command.Client, bool) []string             { return nil }
func (noSubscribers) Topics() (channels, patterns int)                      { return 0, 0 }

type manyChannels struct{ noSubscribers }

func (manyChannels) Topics() (channels, patterns int) { return 1_000_000, 0 }

func TestListingManyChannelsLeavesTheWorker(t *testing.T) {
	for _, name := range []string{"channels", "shardchannels"} {
		args := [][]byte{[]byte("pubsub"), []byte(name)}
		spec, _ := command.Lookup(args)
		if spec.Heavy == nil || !spec.Heavy(&command.Call{Args: args, Channels: manyChannels{}}) || spec.Heavy(&command.Call{Args: args, Channels: noSubscribers{}}) {
			t.Errorf("%s is not sized by the number of channels", spec.Name)
		}
	}
}
