package serve

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/front/auth"
)

// credentials is everything by which a node admits clients and peers. It is read, checked and replaced as one.
type credentials struct {
	auth.Credentials
	hasSecret bool
	clientTLS *tls.Config // nil without a certificate
	peerTLS   *tls.Config // nil without an authority, and peers then encrypt by themselves
	plaintext plaintext
}

// credentials reads those of a node with these ports.
func (s *Settings) credentials(p *ports, log *slog.Logger) (*credentials, error) {
	users, err := s.users()
	if err != nil {
		return nil, err
	}
	secrets, err := settings.SecretsOf("secret", s.SecretFile)
	if err != nil {
		return nil, err
	}
	set := &credentials{hasSecret: len(secrets) > 0}
	if set.Credentials, err = auth.NewCredentials(users, secrets); err != nil {
		return nil, err
	}
	reachable := offLoopback(p.clients.listen, p.peers.listen, p.http.listen)
	if lacks := missing(users, secrets); reachable != nil && lacks != "" {
		return nil, fmt.Errorf("other machines can reach %s, so the node needs %s", reachable, lacks)
	}
	set.plaintext = plaintextOf(s.TLSCert, s.AllowPlaintext, p.clients.listen, p.http.listen)
	switch {
	case s.TLSCA != "":
		set.clientTLS, set.peerTLS, err = auth.NodeTLS(s.TLSCert.String(), s.TLSKey.String(), s.TLSCA.String(), log, p.hosts()...)
	case s.TLSCert != "":
		set.clientTLS, err = auth.ServerTLS(s.TLSCert.String(), s.TLSKey.String(), log)
	}
	return set, err
}

// logins is what the files of users and passwords hold.
type logins struct {
	Users     string
	Passwords []string
}

func (c *Common) users() (auth.Users, error) {
	l, err := c.logins()
	if err != nil {
		return nil, err
	}
	return c.usersOf(l)
}

func (c *Common) logins() (l logins, err error) {
	if c.UsersFile != "" {
		if l.Users, err = settings.ReadText(c.UsersFile.String()); err != nil {
			return l, fmt.Errorf("users-file: %w", err)
		}
	}
	l.Passwords, err = settings.SecretsOf("password", c.PasswordFile)
	return l, err
}

func (c *Common) usersOf(l logins) (users auth.Users, err error) {
	if users = (auth.Users{}); c.UsersFile != "" {
		if users, err = auth.ParseUsers(l.Users); err != nil {
			return nil, fmt.Errorf("users-file: %s: %w", c.UsersFile, err)
		}
	}
	if len(l.Passwords) > 0 {
		err = users.SetPassword(l.Passwords...)
	}
	return users, err
}

const aPassword = "a client password (BATON_PASSWORD, --password-file or --users-file)"

// missing names what a node lacks to be safe on a network.
func missing(users auth.Users, secrets []string) string {
	var lacks []string
	if users.Open() {
		lacks = append(lacks, aPassword)
	}
	if len(secrets) == 0 {
		lacks = append(lacks, "a cluster secret (BATON_SECRET or --secret-file)")
	}
	return strings.Join(lacks, " and ")
}

// guardedFile marks a folder that has been served with passwords. It stands apart from the
// remembered settings, so that losing those cannot open the data to anyone.
const guardedFile = "guarded"

// guardFolder marks the folder, or refuses to serve a marked one without passwords.
func guardFolder(dir string, users auth.Users) error {
	mark := filepath.Join(dir, guardedFile)
	if !users.Open() {
		return settings.WriteFile(mark, nil)
	}
	for _, sign := range []string{mark, filepath.Join(dir, "password")} { // format 1 has no mark
		if _, err := os.Lstat(sign); !os.IsNotExist(err) {
			return fmt.Errorf("this folder's data had a password, so the node needs %s; to serve it to anyone, delete %s", aPassword, sign)
		}
	}
	return nil
}
