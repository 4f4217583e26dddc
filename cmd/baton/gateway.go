package main

import (
	"github.com/spf13/cobra"

	"example.com/baton/internal/cli/serve"
)

func newGatewayCommand() *cobra.Command {
	var s serve.GatewaySettings
	cmd := &cobra.Command{
		Use:   "gateway --addr NODES",
		Short: "Show a cluster as one Redis server, and hide its failovers",
		Long: `Show a cluster as one Redis server, and hide its failovers.

Any Redis client can connect, on its default options. When a node fails, the gateway
sends the unanswered commands to the new active, and no write takes effect twice.
It keeps no files. Run one beside each application, or a few in front of many.

Each setting comes from a flag, a variable such as BATON_ADDR, or the --config file.
If the nodes have passwords, give the gateway the same ones (BATON_PASSWORD,
--password-file or --users-file). To listen on anything but loopback, it needs them,
and a certificate (--tls-cert and --tls-key) or else --allow-plaintext.
On SIGINT or SIGTERM it answers the commands that have begun before it exits.

To upgrade a gateway with no client noticing, run it with --handover PATH, and start
the new one with the same path. With --supervise, SIGUSR2 does that, and on Linux
connections also outlive a crash.`,
		Example: `  baton gateway --addr 127.0.0.1:7000-7003
  baton gateway --addr 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 \
      --listen 10.0.1.5:6379 --users-file /etc/baton/users \
      --tls-ca ca.pem --tls-cert gateway.pem --tls-key gateway.key`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return exitSoon(serve.RunGateway(cmd.Context(), &s, version(), cmd.ErrOrStderr()))
		},
	}
	s.Declare(cmd.Flags())
	return cmd
}
