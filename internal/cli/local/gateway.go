package local

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"

	"example.com/baton/internal/cli/serve"
	"example.com/baton/internal/cli/settings"
)

func (s *Settings) gatewayAddr() string { return s.addr(-1) }

// gatewayArgs passes on those of the nodes' settings that a gateway shares.
func (s *Settings) gatewayArgs() []string {
	args := []string{"gateway", "--listen=" + s.gatewayAddr(), "--addr=" + s.addrRange()}
	if s.Standby {
		args = append(args, "--peer="+s.secondRegion().addrRange())
	}
	return s.withShared(args, "password-file", "users-file", "tls-cert", "tls-key", "tls-ca", "max-connections", "idle-timeout", "log-format")
}

// withShared adds those of some settings that the nodes have.
func (s *Settings) withShared(args []string, names ...string) []string {
	for _, name := range names {
		if value := s.nodeFlags.Lookup(name).Value.String(); value != "" {
			args = append(args, "--"+name+"="+value)
		}
	}
	return args
}

// startGateway returns once the gateway holds its ports. Its folder is only for its log.
func (u *supervisor) startGateway(ctx context.Context) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, u.gatewayArgs()...)
	cmd.Env = CleanEnv(settings.Secrets...)
	if u.gateway, err = Start(cmd, filepath.Join(u.Dir.String(), "gateway")); err != nil {
		return err
	}
	return u.gateway.WaitLogged(ctx, serve.GatewayListening)
}
