// Package eviction names the policies by which a database gives up keys to make room.
package eviction

import (
	"fmt"
	"slices"
)

// Policy says which keys go first. The names are Redis's, and are stored. The zero value evicts nothing.
type Policy string

// The policies. The volatile ones evict only keys that have a deadline.
const (
	None        Policy = ""
	AllKeysLRU  Policy = "allkeys-lru"
	AllKeysLFU  Policy = "allkeys-lfu"
	VolatileLRU Policy = "volatile-lru"
	VolatileTTL Policy = "volatile-ttl"
)

var policies = []Policy{AllKeysLRU, AllKeysLFU, VolatileLRU, VolatileTTL, None}

// Name is what users call the policy.
func (e Policy) Name() string {
	if e == None {
		return "noeviction"
	}
	return string(e)
}

// Parse undoes Name.
func Parse(name string) (Policy, error) {
	if i := slices.IndexFunc(policies, func(e Policy) bool { return e.Name() == name }); i >= 0 {
		return policies[i], nil
	}
	return None, fmt.Errorf("%q is none of allkeys-lru, allkeys-lfu, volatile-lru, volatile-ttl and noeviction", name)
}

// Check returns an error for a policy that this release does not know.
func (e Policy) Check() error {
	if !slices.Contains(policies, e) {
		return fmt.Errorf("%q is not a policy of eviction", string(e))
	}
	return nil
}

// TakesAllKeys reports whether the policy can empty a database.
func (e Policy) TakesAllKeys() bool { return e == AllKeysLRU || e == AllKeysLFU }
