package local

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/serve"
	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/front/auth"
)

const loopback = "127.0.0.1"

// createdFile marks a folder whose cluster exists. Nodes that have all lost their
// disks must not be given a new, empty cluster as if nothing had happened.
const createdFile = "created"

// Settings is everything that an operator can say to `baton up`.
type Settings struct {
	Dir, Config settings.Path
	Port, Zones int
	Standby     bool
	Init        admin.Init
	node        serve.Common
	nodeFlags   *pflag.FlagSet // those that declare node
}

// Declare adds the settings to flags.
func (s *Settings) Declare(flags *pflag.FlagSet) {
	s.Dir = "baton-data"
	flags.Var(&s.Dir, "dir", "folder that holds the nodes' folders")
	flags.IntVar(&s.Init.Nodes, "nodes", 4, "number of nodes")
	DeclareLayout(flags, &s.Init)
	flags.IntVar(&s.Port, "port", 7000, "the first node's client port")
	flags.IntVar(&s.Zones, "zones", 0, "deal the nodes into this many zones")
	flags.BoolVar(&s.Standby, "standby", false, "also start a standby with as many nodes, in DIR/standby and from PORT+500")
	flags.Var(&s.Config, "config", "YAML, TOML or JSON file of settings")
	s.nodeFlags = pflag.NewFlagSet("node", pflag.ContinueOnError)
	s.nodeFlags.SortFlags = false
	s.node.Declare(s.nodeFlags)
	flags.AddFlagSet(s.nodeFlags)
}

// DeclareLayout declares what is fixed when a cluster is created.
func DeclareLayout(flags *pflag.FlagSet, init *admin.Init) {
	flags.IntVar(&init.Partitions, "partitions", client.DefaultPartitions, "number of partitions: a power of two up to 16384")
	flags.IntVar(&init.Copies, "copies", 0, "copies of each partition (default: 3, or one on each node until there are that many)")
	flags.IntVar(&init.MinCopies, "min-copies", 0, "fewest copies on which a write is saved (default: 2)")
}

func (s *Settings) complete(memory *settings.Memory) (err error) {
	if s.Init, err = client.CompleteInit(s.Init); err != nil {
		return cmp.Or(memory.Fix("nodes"), err)
	}
	if err := memory.Fix("nodes", "partitions", "copies", "min-copies", "port", "zones"); err != nil {
		return err
	}
	if highest := math.MaxUint16 - serve.HTTPOffset - s.Init.Nodes + 1; s.Port < 1 || s.Port > highest {
		return fmt.Errorf("--port must be from 1 to %d, not %d", highest, s.Port)
	}
	if s.Standby && (s.Init.Nodes >= standbyOffset || s.Port+standbyOffset+s.Init.Nodes-1 > math.MaxUint16-serve.HTTPOffset) {
		return fmt.Errorf("--standby needs fewer than %d nodes, and that many more ports", standbyOffset)
	}
	if s.Zones < 0 || s.Zones > s.Init.Nodes {
		return fmt.Errorf("--zones must be from 0 to the number of nodes, %d, not %d", s.Init.Nodes, s.Zones)
	}
	if s.node.TLSCert != "" && s.node.TLSCA == "" {
		return errors.New("with --tls-cert, baton up needs --tls-ca, to reach its nodes")
	}
	return cmp.Or(s.checkFolders(), s.node.Check())
}

func (s *Settings) created() bool { return exists(filepath.Join(s.Dir.String(), createdFile)) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// hasData reports whether any of a region's nodes has a folder.
func (s *Settings) hasData() bool {
	for i := range s.Init.Nodes {
		if exists(filepath.Join(s.nodeDir(i), settings.MemoryFile)) {
			return true
		}
	}
	return false
}

func (s *Settings) checkFolders() error {
	switch second := s.secondRegion(); {
	case !s.created() || s.hasData() || s.Standby && second.hasData():
		return nil
	case second.hasData():
		return fmt.Errorf("only %s has data left: pass --standby to start it", second.Dir)
	}
	return fmt.Errorf("the folders of all nodes in %s are gone or empty: remove it to start a new cluster", s.Dir)
}

func (s *Settings) addr(i int) string { return settings.JoinAddr(loopback, s.Port+i).String() }

func (s *Settings) addrRange() string {
	if s.Init.Nodes == 1 {
		return s.addr(0)
	}
	return s.addr(0) + "-" + strconv.Itoa(s.Port+s.Init.Nodes-1)
}

func name(i int) string { return "n" + strconv.Itoa(i) }

func (s *Settings) nodeDir(i int) string { return filepath.Join(s.Dir.String(), name(i)) }

// args names the other nodes in --join, so that a node whose folder was wiped comes back.
func (s *Settings) args(i int) []string {
	sharing := s.Init.Nodes
	if s.Standby {
		sharing *= 2
	}
	args := []string{
		"serve", "--dir=" + s.nodeDir(i), "--name=" + name(i), "--listen=" + s.addr(i),
		"--join=" + s.addrRange(), "--nodes-per-machine=" + strconv.Itoa(sharing),
	}
	if s.Zones > 0 {
		args = append(args, "--zone=z"+strconv.Itoa(i%s.Zones))
	}
	// Defaults are passed too, to replace what a node remembers of an earlier run.
	s.nodeFlags.VisitAll(func(f *pflag.Flag) {
		secret, isFile := strings.CutSuffix(f.Name, "-file")
		inEnv := isFile && slices.Contains(settings.Secrets, secret) && os.Getenv(settings.EnvName(secret)) != ""
		if f.Value.String() != "" || !inEnv {
			args = append(args, "--"+f.Name+"="+f.Value.String())
		}
	})
	return args
}

func (s *Settings) client() (*client.Client, error) {
	password, err := settings.Secret("password", s.node.PasswordFile)
	if err != nil {
		return nil, err
	}
	if password == "" && s.node.UsersFile != "" {
		return nil, errors.New("with --users-file, baton up needs a password of its own to log in with: set BATON_PASSWORD or --password-file")
	}
	options := client.Options{Password: password}
	for i := range s.Init.Nodes {
		options.Addrs = append(options.Addrs, s.addr(i))
	}
	if s.node.TLSCA != "" {
		options.TLS, err = auth.ClientTLS(s.node.TLSCA.String())
	}
	return client.New(options), err
}

// CleanEnv returns this process's environment without Baton's settings, but for those named.
func CleanEnv(keep ...string) []string {
	env := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, settings.EnvPrefix) })
	for _, name := range keep {
		if value := os.Getenv(settings.EnvName(name)); value != "" {
			env = append(env, settings.EnvName(name)+"="+value)
		}
	}
	return env
}
