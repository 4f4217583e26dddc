// Package drivers makes the same writes through each stock client, with its default options or
// with those that docs/clients.md recommends.
package drivers

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
)

// A Write adds Member to the set Keys[0]. A transaction or a script adds it to Keys[1] as well.
// It is harmless to resend, since some clients do.
type Write struct {
	Kind   string    `json:"kind"` // command, transaction or script
	Keys   [2]string `json:"keys"`
	Member string    `json:"member"`
}

// script is what a Write of that kind runs.
const script = `redis.call('SADD', KEYS[1], ARGV[1]) return redis.call('SADD', KEYS[2], ARGV[1])`

// A Client is connected to a cluster. It is safe for concurrent use.
type Client interface {
	Write(context.Context, Write) error
	Close()
}

// Names lists the clients.
var Names = []string{"go-redis", "rueidis", "ioredis", "node-redis", "redis-py"}

// Connect starts the named client.
func Connect(name string, addrs []string, recommended bool) (Client, error) {
	switch name {
	case "go-redis":
		return newGoRedis(addrs, recommended), nil
	case "rueidis":
		return newRueidis(addrs, recommended)
	case "ioredis", "node-redis":
		return newProcess(addrs, recommended, "node", Path("js", name+".js"))
	case "redis-py":
		return newProcess(addrs, recommended, "/usr/bin/python3", Path("python", "driver.py")) // Debian's own, which has its packages
	}
	return nil, fmt.Errorf("no client is named %q; there are %q", name, Names)
}

// Path returns the path of a file in this module.
func Path(elements ...string) string {
	_, here, _, _ := runtime.Caller(0)
	return filepath.Join(here, "..", "..", filepath.Join(elements...))
}

// Npm runs npm in the folder of the JavaScript programs. They need "ci" first.
func Npm(args ...string) error {
	cmd := exec.Command("npm", args...)
	cmd.Dir = Path("js")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("npm %v: %w: %s", args, err, out)
	}
	return nil
}
