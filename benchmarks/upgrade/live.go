package upgrade

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

const liveKeys = 2000

// whileFollowed upgrades the cluster under a named consumer of the earlier release, which keeps running.
// The consumer must get what is written before and after, and no rollback.
func (t *trial) whileFollowed(ctx context.Context, upgrade func() error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	follow := t.Command(ctx, "follow", "--name", "live", "--prefix", "live:")
	follow.Stderr = os.Stderr
	output, err := follow.StdoutPipe()
	if err != nil {
		return err
	}
	if err := follow.Start(); err != nil {
		return err
	}
	defer func() {
		cancel()
		if ended := follow.Wait(); err != nil {
			err = fmt.Errorf("%w; baton follow ended with: %w", err, ended)
		}
	}()
	lines := bufio.NewScanner(output)
	if err := t.writeAndHear(ctx, "before", lines); err != nil {
		return err
	}
	if err := errors.Join(upgrade(), t.WaitHealthy(ctx)); err != nil {
		return err
	}
	if err = t.writeAndHear(ctx, "after", lines); err == nil {
		fmt.Println("  a consumer of the earlier release ran all along, missed nothing and was not rolled back")
	}
	return err
}

func (t *trial) writeAndHear(ctx context.Context, when string, lines *bufio.Scanner) error {
	app := redis.NewClusterClient(&redis.ClusterOptions{Addrs: t.Addrs()})
	defer app.Close()
	unheard := map[string]bool{}
	for i := range liveKeys {
		key := fmt.Sprintf("live:%s:%d", when, i)
		if err := app.Set(ctx, key, "x", 0).Err(); err != nil {
			return err
		}
		unheard[`"`+key+`"`] = true
	}
	for len(unheard) > 0 && lines.Scan() {
		if strings.Contains(lines.Text(), "rollback") {
			return fmt.Errorf("the consumer printed: %s", lines.Text())
		}
		for word := range strings.FieldsSeq(lines.Text()) {
			delete(unheard, word)
		}
	}
	if len(unheard) > 0 {
		return fmt.Errorf("the consumer missed %d of the changes %s the upgrade: %w", len(unheard), when, cmp.Or(lines.Err(), io.EOF))
	}
	return nil
}
