package moving

import "example.com/baton/internal/front/pubsub"

// Relatives are the gateways that share one's clients, from the start of a handover until the last connection has moved.
type Relatives interface {
	// Survey returns the subscriptions that have reached any of them, or this gateway, and have no answer yet. If asked to,
	// it also brings their new scripts into this gateway's cache. It blocks.
	Survey(scripts bool) []pubsub.Pending
}
