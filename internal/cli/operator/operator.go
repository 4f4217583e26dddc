// Package operator is the body of the commands that operate a cluster: it sends
// their requests, waits for the effects, and reports both to a person.
package operator

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize/english"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/control/admin"
)

// controllerPatience is far above the time that an election takes.
const controllerPatience = 30 * time.Second

var errInterrupted = errors.New("interrupted; the cluster carries on by itself, and baton status shows how far it is")

// Operator runs one command.
type Operator struct {
	Client   *client.Client
	In       *bufio.Reader // answers to questions
	Out      io.Writer
	Progress *Progress
}

func (o *Operator) printf(format string, args ...any) {
	o.Progress.Clear()
	fmt.Fprintf(o.Out, format, args...)
}

// request waits out an election, if there is one.
func (o *Operator) request(ctx context.Context, req admin.Request, result any) error {
	ctx, cancel := context.WithTimeoutCause(ctx, controllerPatience, fmt.Errorf("%w: baton status says why", client.ErrTryAgain))
	defer cancel()
	defer o.Progress.Clear()
	return o.Client.Persist(ctx, req, result, func() { o.Progress.Show("waiting for a controller") })
}

// wait shows progress until step, which also describes it, says that it is done.
func (o *Operator) wait(ctx context.Context, step func(*admin.Status) (line string, done bool)) error {
	defer o.Progress.Clear()
	err := o.Client.Watch(ctx, func(status *admin.Status, err error) bool {
		if status == nil || status.Controller == "" {
			o.Progress.Show("waiting: " + client.Describe(status, err))
			return false
		}
		line, done := step(status)
		if !status.Healthy {
			line += "; " + client.Describe(status, nil)
		}
		o.Progress.Show(strings.TrimPrefix(line, "; "))
		return done
	})
	if err != nil {
		return errInterrupted
	}
	return nil
}

// Init creates a cluster and waits until it is healthy.
func (o *Operator) Init(ctx context.Context, init admin.Init) error {
	created, err := o.Client.Create(ctx, init)
	if err != nil {
		return err
	}
	var final *admin.Status
	rejoin := o.Client.Rejoiner(ctx)
	if err := o.wait(ctx, func(status *admin.Status) (string, bool) {
		final = status
		rejoin(status)
		return "", client.Whole(status, init.Nodes)
	}); err != nil {
		return err
	}
	layout := fmt.Sprintf("%s and %s of each", count(len(final.Partitions), "partition"), count(final.Copies, "copy"))
	switch {
	case created:
		o.printf("created cluster %s on %s, with %s\n", final.Cluster, count(len(final.Nodes), "node"), layout)
	case len(final.Partitions) != init.Partitions:
		return fmt.Errorf("cluster %s exists already, with %s, and its partitions cannot change", final.Cluster, layout)
	case !init.Grow && final.Copies != init.Copies || (!init.Grow || init.MinCopies > 2) && final.MinCopies != init.MinCopies:
		return fmt.Errorf("cluster %s exists already, with %s and --min-copies %d: baton copies changes those", final.Cluster, layout, final.MinCopies)
	default:
		o.printf("cluster %s exists already, on %s, with %s\n", final.Cluster, count(len(final.Nodes), "node"), layout)
	}
	return nil
}

func count(n int, noun string) string { return english.Plural(n, noun, "") }

// Printable keeps text from elsewhere from moving a terminal's cursor or forging a line.
func Printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) || r == unicode.ReplacementChar }) {
		return strconv.Quote(text)
	}
	return text
}
