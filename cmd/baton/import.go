package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/baton/changes"
	"example.com/baton/client"
	"example.com/baton/internal/cli/importer"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/front/auth"
)

func newImportCommand() *cobra.Command {
	var opts importer.Options
	cmd := &cobra.Command{
		Use:   "import FILE... | URL...",
		Short: "Copy a Redis or Valkey into the cluster",
		Long: `Copy a Redis or Valkey into the cluster, from its RDB files or while it runs.

A URL is redis://[USER@]HOST[:PORT], or rediss:// for TLS, and names any server of
the source. The import joins each primary as a replica, loads its keys, and follows
its writes. On SIGINT or SIGTERM it catches up and exits. The cluster must be empty,
and nothing else may write to it until then.

Keys that Baton cannot hold are listed, and make it exit with 1.

With --seal it ends by comparing the two, and noting in Redis that they are equal,
which the way back needs. By then, only its own user may be allowed to
write there.`,
		Example: `  baton import dump.rdb
  BATON_REDIS_PASSWORD=... baton import redis://10.0.0.9:6379
  baton import --seal redis://baton@10.0.0.9:6379
  baton import --verify redis://10.0.0.9:6379`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := cmd.Flags()
	verify := flags.Bool("verify", false, "import nothing, but compare every key and deadline of the two")
	flags.BoolVar(&opts.Mirror, "mirror", false, "if the source is flushed or its stream has a gap, make the cluster equal to it rather than stop")
	seal := flags.Bool("seal", false, "at the end, seal Redis for the way back")
	until := flags.String("until", "", `"now" stops once it has caught up`)
	redis := addRedisFlags(flags)
	conn := addConnectionFlags(flags)
	cmd.RunE = func(cmd *cobra.Command, sources []string) (err error) {
		if opts.UntilNow, err = untilNow(*until); err != nil {
			return err
		}
		if opts.AsDatabase, err = redis.swap(); err != nil {
			return err
		}
		if opts.Files = sources; slices.ContainsFunc(sources, func(s string) bool { return strings.Contains(s, "://") }) {
			if opts.Redis, err = redis.open(sources); err != nil {
				return err
			}
		}
		if opts.Cluster, err = conn.options(); err != nil {
			return err
		}
		if *seal && opts.Redis == nil {
			return errors.New("--seal needs a running server: import the files, and then run baton import --verify --seal with its URL")
		}
		if *seal {
			opts.Seal = new(changes.Config)
			reach(opts.Seal, opts.Cluster, cmd)
		}
		opts.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		var summary string
		if *verify {
			summary, err = importer.Verify(cmd.Context(), opts, cmd.OutOrStdout())
		} else {
			summary, err = importer.Run(cmd.Context(), opts)
		}
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), summary)
		}
		return err
	}
	return cmd
}

func untilNow(until string) (bool, error) {
	if until != "" && until != "now" {
		return false, fmt.Errorf("--until must be now, not %q", until)
	}
	return until == "now", nil
}

// redisFlags say how to log in to a Redis or Valkey, and which database it stands for.
type redisFlags struct {
	passwordFile, ca, cert, key settings.Path
	asDatabase                  givenInt
}

// givenInt tells 0 from no flag at all.
type givenInt struct {
	n     int
	given bool
}

func (g *givenInt) Set(text string) (err error) {
	g.n, err = strconv.Atoi(text)
	g.given = true
	return err
}

func (g *givenInt) String() string { return strconv.Itoa(g.n) }
func (g *givenInt) Type() string   { return "int" }

func addRedisFlags(flags *pflag.FlagSet) *redisFlags {
	f := new(redisFlags)
	flags.Var(&f.asDatabase, "as-database", "the cluster's database that stands for Redis's database 0; no other is then touched")
	flags.Var(&f.passwordFile, "redis-password-file", "file that holds Redis's password, in place of BATON_REDIS_PASSWORD")
	flags.Var(&f.ca, "redis-tls-ca", "with rediss://, trust the authorities in this PEM file")
	flags.Var(&f.cert, "redis-tls-cert", "with rediss://, show this PEM certificate")
	flags.Var(&f.key, "redis-tls-key", "that certificate's PEM key")
	return f
}

func (f *redisFlags) swap() (redisio.Swap, error) {
	if f.asDatabase.n < 0 || f.asDatabase.n >= client.Databases {
		return redisio.Swap{}, fmt.Errorf("--as-database must be from 0 to %d", client.Databases-1)
	}
	return redisio.Swap{Database: f.asDatabase.n, Only: f.asDatabase.given}, nil
}

// open takes the URLs of some servers of one Redis. No error repeats one, since it may hold a password.
func (f *redisFlags) open(urls []string) (*redisio.Redis, error) {
	swap, err := f.swap()
	if err != nil {
		return nil, err
	}
	var addrs []string
	var first *url.URL
	for _, text := range urls {
		u, err := url.Parse(text)
		if err != nil || u.Hostname() == "" || u.Scheme != "redis" && u.Scheme != "rediss" || u.RawQuery != "" || len(u.Path) > 1 {
			return nil, errors.New("a server must be named as redis://[USER@]HOST[:PORT], or with rediss://, and with no database")
		}
		if _, has := u.User.Password(); has {
			return nil, errors.New("other users can read a command line, so give Redis's password in BATON_REDIS_PASSWORD or --redis-password-file")
		}
		if first = cmp.Or(first, u); u.Scheme != first.Scheme || u.User.Username() != first.User.Username() {
			return nil, errors.New("all the servers' URLs must have the same scheme and user")
		}
		addrs = append(addrs, net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "6379")))
	}
	if first == nil {
		return nil, errors.New("give the URL of a server")
	}
	login := client.Login{User: first.User.Username()}
	login.Password, err = settings.Secret("redis-password", f.passwordFile)
	switch login.CurrentPassword = rereadSecret("redis-password", f.passwordFile, login.Password); {
	case err != nil:
	case first.Scheme == "rediss":
		read := func() (*tls.Config, error) {
			return auth.CertifiedClientTLS(f.ca.String(), f.cert.String(), f.key.String())
		}
		login.TLS, err = read()
		login.CurrentTLS = rereadTLS(f.ca.String(), login.TLS, read)
	case f.ca != "" || f.cert != "" || f.key != "":
		err = errors.New("for TLS, the URL must start with rediss://")
	}
	return redisio.New(addrs, login, swap), err
}
