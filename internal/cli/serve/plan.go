package serve

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"unicode"

	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/node"
)

const maxLabelBytes = 128

// plan is a node's settings, checked and made ready to use. Making one changes nothing.
type plan struct {
	ports
	config             node.Config // without what depends on the machine's size
	clientTLS, peerTLS *tls.Config
}

func (s *Settings) plan(version string, logTo io.Writer) (p *plan, err error) {
	if err := s.Check(); err != nil {
		return nil, err
	}
	if s.NodesPerMachine < 1 {
		return nil, fmt.Errorf("--nodes-per-machine must be at least 1, not %d", s.NodesPerMachine)
	}
	p = new(plan)
	if p.ports, err = s.ports(); err != nil {
		return nil, err
	}
	profile, err := s.profile(&p.ports)
	if err != nil {
		return nil, err
	}
	users, secret, err := s.credentials()
	if err != nil {
		return nil, err
	}
	if addr := p.exposed(); addr != nil {
		if lacks := missing(users, secret); lacks != "" {
			return nil, fmt.Errorf("other machines can reach %s, so the node needs %s", addr, lacks)
		}
	}
	log := s.logger(logTo).With("node", profile.Name)
	if s.TLSCert != "" {
		if p.clientTLS, p.peerTLS, err = auth.NodeTLS(s.TLSCert.String(), s.TLSKey.String(), s.TLSCA.String(), log); err != nil {
			return nil, err
		}
	}
	p.config = node.Config{
		Profile: profile, Join: p.seeds, Secret: secret, Authenticate: users.Authenticate, Version: version, Log: log,
		MaxConnections: s.MaxConnections, IdleTimeout: s.IdleTimeout, JournalBytes: int64(s.JournalSize),
		BudgetIsDefault: s.HistoryBudget == 0, HoldHistory: s.HoldHistory, FailureTimeout: s.FailureTimeout, RebuildAfter: s.RebuildAfter,
	}
	return p, nil
}

func (s *Settings) profile(p *ports) (partmap.Profile, error) {
	hostname, err := os.Hostname()
	if err != nil && s.Machine == "" {
		return partmap.Profile{}, fmt.Errorf("set --machine: %w", err)
	}
	for _, label := range [][2]string{{"name", s.Name}, {"zone", s.Zone}, {"machine", s.Machine}} {
		if text := label[1]; len(text) > maxLabelBytes || strings.ContainsFunc(text, notInLabel) {
			return partmap.Profile{}, fmt.Errorf("--%s must be at most %d bytes of text, without spaces or commas, not %q", label[0], maxLabelBytes, text)
		}
	}
	return partmap.Profile{
		Name: cmp.Or(s.Name, p.clients.advertise.String()), Zone: s.Zone, Machine: cmp.Or(s.Machine, hostname),
		Addr: p.clients.advertise.String(), PeerAddr: p.peers.advertise.String(), HTTPAddr: p.http.advertise.String(),
	}, nil
}

func notInLabel(r rune) bool {
	return !unicode.IsPrint(r) || r == ' ' || r == ',' || r == unicode.ReplacementChar
}

func (c *Common) credentials() (users auth.Users, secret string, err error) {
	users = auth.Users{}
	if c.UsersFile != "" {
		text, err := settings.ReadText(c.UsersFile.String())
		if err != nil {
			return nil, "", fmt.Errorf("users-file: %w", err)
		}
		if users, err = auth.ParseUsers(text); err != nil {
			return nil, "", fmt.Errorf("users-file: %s: %w", c.UsersFile, err)
		}
	}
	password, err := settings.Secret("password", c.PasswordFile)
	if password != "" {
		err = users.SetPassword(password)
	}
	if err != nil {
		return nil, "", err
	}
	if secret, err = settings.Secret("secret", c.SecretFile); secret != "" && len(secret) < minSecretBytes {
		// Whoever sees one handshake can try guesses at leisure.
		err = fmt.Errorf("the cluster secret must be at least %d bytes long; `openssl rand -hex 32` makes a good one", minSecretBytes)
	}
	return users, secret, err
}

// missing names what a node lacks to be safe on a network.
func missing(users auth.Users, secret string) string {
	var lacks []string
	if len(users) == 0 {
		lacks = append(lacks, "a client password (BATON_PASSWORD, --password-file or --users-file)")
	}
	if secret == "" {
		lacks = append(lacks, "a cluster secret (BATON_SECRET or --secret-file)")
	}
	return strings.Join(lacks, " and ")
}

func (c *Common) logger(w io.Writer) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(c.LogLevel)) // Check has tried it
	options := &slog.HandlerOptions{Level: level}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}
