package command_test

import (
	"bytes"
	"strings"
	"testing"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/storage/record"
)

// noSubscribers is the test node's channels. The gateway's tests have real ones.
type noSubscribers struct{}

func (noSubscribers) Publish(record.Message) (int, string)          { return 0, "" }
func (noSubscribers) Subscribers(*command.Client, bool, []byte) int { return 0 }
func (noSubscribers) Subscribed(*command.Client, bool) []string     { return nil }
func (noSubscribers) Patterns() int                                 { return 0 }
func (noSubscribers) Topics() (channels, patterns int)              { return 0, 0 }

type manyTopics struct{ noSubscribers }

func (manyTopics) Topics() (channels, patterns int) { return 1_000_000, 4096 }

func TestWorkOnManyTopicsLeavesTheWorker(t *testing.T) {
	for _, request := range []string{"pubsub channels", "pubsub shardchannels", "publish " + strings.Repeat("c", 1000) + " message"} {
		args := bytes.Fields([]byte(request))
		spec, _ := command.Lookup(args)
		if spec.Heavy == nil || !spec.Heavy(&command.Call{Args: args, Channels: manyTopics{}}) || spec.Heavy(&command.Call{Args: args, Channels: noSubscribers{}}) {
			t.Errorf("%s is not sized by the number of topics", spec.Name)
		}
	}
}
