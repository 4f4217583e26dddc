package serve

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"example.com/baton/internal/cli/settings"
)

// remember saves the settings in the folder. On a full disk it returns a function that goes on trying. It fails instead
// if the credentials have changed, since a bare restart would bring the old ones back.
func remember(memory *settings.Memory, log *slog.Logger) (keepTrying func(context.Context), err error) {
	switch err = memory.Save(); {
	case err == nil:
		return func(context.Context) {}, nil
	case !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT):
		return nil, fmt.Errorf("remember the settings: %w", err)
	case memory.ChangesCredentials():
		return nil, fmt.Errorf("remember the new credentials: %w: make room, or start with the old ones", err)
	}
	log.Warn("the changed settings will be remembered once the disk has room", "error", err)
	return func(ctx context.Context) {
		for ticks := time.Tick(time.Second); memory.Save() != nil; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
			}
		}
		log.Info("the changed settings have been remembered")
	}, nil
}
