// Package drivers makes the same requests through each stock client, with its default options or
// with those that docs/clients.md recommends.
package drivers

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
)

// A Kind says how a request is sent.
type Kind string

// The kinds of request.
const (
	// Command sends one command: the name, all the keys, and the arguments. A BLPOP must have the timeout 0.
	Command Kind = "command"
	// Pipeline, Transaction and Script run the command once for each key.
	Pipeline    Kind = "pipeline"
	Transaction Kind = "transaction"
	Script      Kind = "script"
	// Watch adds one to a counter with WATCH, GET, MULTI, SET and EXEC. It returns the new count, or nothing
	// if EXEC was called off. If the request names a command, that runs on the key before MULTI.
	// A client can have only one of these in flight.
	Watch Kind = "watch"
)

// A Request is one call of a client's API.
type Request struct {
	Kind Kind     `json:"kind"`
	Name string   `json:"name"` // the command's, in capitals
	Keys []string `json:"keys"`
	Args []string `json:"args"`
}

// script is what a Script runs. Its arguments are the command's name and arguments.
const script = `local replies = {}
for i, key in ipairs(KEYS) do replies[i] = redis.call(ARGV[1], key, unpack(ARGV, 2)) end
return replies`

// A Client is connected. It is safe for concurrent use.
type Client interface {
	// Do returns the strings and numbers of the reply, however the client nests them. A null is "".
	Do(context.Context, Request) ([]string, error)
	Close()
}

// Options say how to connect. Whatever is zero is left at the client's default.
type Options struct {
	Addrs []string `json:"addrs"`
	// Cluster picks the library's cluster client, and Recommended gives that the settings for direct connections.
	Cluster     bool `json:"cluster"`
	Recommended bool `json:"recommended"`
	// Protocol is 2 or 3.
	Protocol int    `json:"protocol,omitempty"`
	User     string `json:"user,omitempty"`
	Password string `json:"password,omitempty"`
}

// Tuned lists the clients that have recommended settings, and Names lists all of them.
var (
	Tuned = []string{"go-redis", "rueidis", "ioredis", "node-redis", "redis-py-4"}
	Names = append([]string{"redis-py", "phpredis", "redis-rb", "jedis"}, Tuned...)
)

// Connect starts the named client.
func Connect(name string, o Options) (Client, error) {
	switch name {
	case "go-redis":
		return newGoRedis(o), nil
	case "rueidis":
		return newRueidis(o)
	case "ioredis", "node-redis":
		return Launch(o, "node", Path("js", name+".js"))
	case "redis-py":
		return Launch(o, "python3", Path("python", "driver.py"))
	case "redis-py-4":
		return Launch(o, "/usr/bin/python3", Path("python", "driver.py")) // Debian's own, which has its packages
	case "phpredis":
		return newWorkers(o, "php", Path("php", "driver.php"))
	case "redis-rb":
		return newWorkers(o, "ruby", Path("ruby", "driver.rb"))
	case "jedis":
		return Launch(o, "java-with-jedis", Path("java", "Driver.java"))
	}
	return nil, fmt.Errorf("no client is named %q; there are %q", name, Names)
}

// flatten gives a reply the form that Do returns. Some clients turn OK into true, and null into false.
func flatten(reply any) (values []string) {
	switch reply := reply.(type) {
	case []any:
		for _, element := range reply {
			values = append(values, flatten(element)...)
		}
		return values
	case float64:
		return []string{strconv.FormatFloat(reply, 'f', -1, 64)}
	case bool:
		if reply {
			return []string{"OK"}
		}
		return []string{""}
	case nil:
		return []string{""}
	}
	return []string{fmt.Sprint(reply)}
}

// Path returns the path of a file in this module, inside which the program must run.
func Path(elements ...string) string { return filepath.Join(moduleDir(), filepath.Join(elements...)) }

var moduleDir = sync.OnceValue(func() string {
	out, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		panic(fmt.Errorf("finding the module: %w", err))
	}
	return filepath.Dir(string(out))
})

// Npm runs npm in the folder of the JavaScript programs. They need "ci" first.
func Npm(args ...string) error {
	cmd := exec.Command("npm", args...)
	cmd.Dir = Path("js")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("npm %v: %w: %s", args, err, out)
	}
	return nil
}
