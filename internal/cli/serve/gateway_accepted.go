package serve

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/pflag"

	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/front/auth"
)

// Files may have been edited since a gateway read them, and even have been refused. So a supervisor keeps what its
// gateway has last accepted, and the one that follows a crash starts from that and reads none.

// accepted is a gateway's settings, with the contents of the files that they name. Its fields keep their names from one
// release to the next.
type accepted struct {
	Flags map[string]string // those that differ from their defaults
	trustFiles
	Certificate auth.KeyPair
}

// trustFiles is what a reload reads.
type trustFiles struct {
	Logins      logins
	Authorities []byte // in PEM
}

// gatewayReloads names the settings that a reload changes.
var gatewayReloads = []string{"password-file", "users-file", "tls", "tls-ca", "tls-server-name", "allow-plaintext"}

// loadSettings fills flags, and reports whether that is with those of a gateway that has crashed.
func (p *gatewayProcess) loadSettings(flags *pflag.FlagSet) (resumes bool, err error) {
	left := p.family.Keeper.Accepted()
	if left == nil {
		p.memory, err = settings.Load(flags)
		p.accepted.Flags = settings.Values(flags)
		return false, err
	}
	if err := json.Unmarshal(left, &p.accepted); err != nil {
		return true, fmt.Errorf("read the settings of the gateway that crashed: %w", err)
	}
	p.memory, err = settings.Resume(flags, p.accepted.Flags)
	return true, err
}

func (s *GatewaySettings) readTrustFiles() (files trustFiles, err error) {
	if files.Logins, err = s.common.logins(); err == nil {
		files.Authorities, err = auth.ReadAuthorities(s.TLSCA.String())
	}
	return files, err
}

// noteReload is given what a reload has accepted.
func (p *gatewayProcess) noteReload(flags *pflag.FlagSet, files trustFiles) {
	p.acceptedMu.Lock()
	defer p.acceptedMu.Unlock()
	values := settings.Values(flags)
	maps.DeleteFunc(values, func(name, _ string) bool { return !slices.Contains(gatewayReloads, name) })
	for name, text := range p.accepted.Flags {
		if !slices.Contains(gatewayReloads, name) {
			values[name] = text
		}
	}
	p.accepted.Flags, p.accepted.trustFiles = values, files
}

// serverTLS is nil if the gateway's ports need none.
func (p *gatewayProcess) serverTLS() (*tls.Config, error) {
	if p.TLSCert == "" {
		return nil, nil
	}
	return auth.ResumeServerTLS(p.TLSCert.String(), p.TLSKey.String(), p.log, p.accepted.Certificate, func(pair auth.KeyPair) {
		p.acceptedMu.Lock()
		p.accepted.Certificate = pair
		p.acceptedMu.Unlock()
		p.keepAccepted()
	})
}

// keepAccepted tells the supervisor, from when the gateway serves until it retires.
func (p *gatewayProcess) keepAccepted() {
	p.acceptedMu.Lock()
	defer p.acceptedMu.Unlock()
	if p.serves.Load() && p.family.Keeper != nil {
		text, _ := json.Marshal(p.accepted) // it has only plain fields
		p.family.Keeper.KeepAccepted(text)
	}
}
