package local

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/cluster/admin"
)

// standbyOffset is how far the second region's ports are above the first's.
const standbyOffset = 500

// secondRegion returns the settings of the standby's nodes.
func (s *Settings) secondRegion() *Settings {
	second := *s
	second.Dir, second.Port = settings.Path(filepath.Join(s.Dir.String(), "standby")), s.Port+standbyOffset
	return &second
}

// startStandby starts the second region and both shippers. Either region may be the empty one.
func (u *supervisor) startStandby(ctx context.Context) (err error) {
	second := &supervisor{Settings: u.secondRegion(), progress: u.progress, processes: make([]*Process, u.Init.Nodes)}
	if second.client, err = second.Settings.client(); err != nil {
		return err
	}
	u.standby = second
	if err := second.startNodes(ctx); err != nil {
		return err
	}
	if err := u.startShipper(second); err != nil {
		return err
	}
	return second.startShipper(u)
}

// awaitStandby returns once the second region has all the data, or has been promoted.
func (u *supervisor) awaitStandby(ctx context.Context) error {
	var failure error
	err := u.standby.client.Watch(ctx, func(status *admin.Status, err error) bool {
		if !u.shipper.Running() {
			failure = u.shipper.Wait()
			return true
		}
		u.progress("waiting for the standby: " + client.Describe(status, err))
		return status != nil && status.Complete && (status.Part().Promoted != 0 || !status.Part().Mark.IsZero())
	})
	return errors.Join(err, failure)
}

// startShipper starts this region's. Its folder is only for its log.
func (u *supervisor) startShipper(peer *supervisor) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, u.withShared([]string{"standby", "--addr=" + u.addrRange(), "--peer=" + peer.addrRange()}, "password-file", "tls-ca")...)
	cmd.Env = CleanEnv(settings.Secrets...)
	u.shipper, err = Start(cmd, filepath.Join(u.Dir.String(), "shipper"))
	return err
}
