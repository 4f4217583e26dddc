package serve

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"unicode"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/node"
)

// sparedBranches is how many role changes a node can miss, and still learn just which of its changes a recovery gave up.
const sparedBranches = 256

const maxLabelBytes = 128

// plan is a node's settings, checked and made ready to use. Making one changes nothing.
type plan struct {
	ports
	config node.Config // without what depends on the machine's size
	*credentials
	logLevel *slog.LevelVar
}

func (s *Settings) plan(version string, logTo io.Writer) (*plan, error) {
	if err := s.Check(); err != nil {
		return nil, err
	}
	if s.NodesPerMachine < 1 {
		return nil, fmt.Errorf("--nodes-per-machine must be at least 1, not %d", s.NodesPerMachine)
	}
	ports, err := s.ports()
	if err != nil {
		return nil, err
	}
	profile, err := s.profile(&ports)
	if err != nil {
		return nil, err
	}
	p := &plan{ports: ports}
	p.logLevel = new(slog.LevelVar)
	log := s.logger(logTo, p.logLevel).With("node", profile.Name)
	if p.credentials, err = s.credentials(&p.ports, log); err != nil {
		return nil, err
	}
	p.config = node.Config{
		Profile: profile, Join: p.seeds, Version: version, Log: log,
		MaxConnections: s.MaxConnections, IdleTimeout: s.IdleTimeout, JournalBytes: int64(s.JournalSize),
		BudgetIsDefault: s.HistoryBudget == 0, HoldHistory: s.HoldHistory, HistoryAge: s.HistoryAge, SparedBranches: sparedBranches,
		FailureTimeout: s.FailureTimeout, RebuildAfter: s.RebuildAfter, ReadLeases: s.ReadLeases,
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

func (c *Common) level() (level slog.Level) {
	_ = level.UnmarshalText([]byte(c.LogLevel)) // Check has tried it
	return level
}

func (c *Common) logger(w io.Writer, level *slog.LevelVar) *slog.Logger {
	level.Set(c.level())
	options := &slog.HandlerOptions{Level: level}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}
