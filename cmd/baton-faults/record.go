package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/testing/faults"
	"example.com/baton/internal/testing/workload"
)

// load is the flags that shape a workload.
type load struct {
	workload.Config
	families []string
	duration time.Duration
}

func (l *load) declare(flags *pflag.FlagSet) {
	l.Config = workload.Default(nil)
	l.GatewayTimeout = gateway.DefaultTimeout
	flags.DurationVar(&l.duration, "duration", time.Minute, "how long to keep up the load")
	flags.IntVar(&l.Clients, "clients", l.Clients, "clients, each with one batch in flight")
	flags.DurationVar(&l.Pause, "pause", l.Pause, "a client's mean wait between batches")
	flags.IntVar(&l.Groups, "groups", l.Groups, "hash tags in use at once, each in its own partition while those last")
	flags.IntVar(&l.Databases, "databases", 2, "databases above 0 to use too, with transactions and scripts across slots")
	flags.DurationVar(&l.GroupLife, "group-life", l.GroupLife, "how soon fresh keys replace a group's; shorten it as the load grows")
	flags.DurationVar(&l.Drain, "drain", l.Drain, "how long the streams may take to catch up at the end; raise it beside a heavy load")
	flags.StringSliceVar(&l.families, "commands", convert[string](l.Families), "families of commands to send")
}

func (l *load) config() (workload.Config, error) {
	l.Families = convert[workload.Family](l.families)
	return l.Config, l.Validate()
}

func convert[To, From ~string](from []From) (to []To) {
	for _, s := range from {
		to = append(to, To(s))
	}
	return to
}

func newRecordCommand() *cobra.Command {
	var (
		l           load
		source      string
		uncertainty time.Duration
	)
	cmd := &cobra.Command{
		Use:   "record --addr HOST:PORT,... FILE",
		Short: "Record a workload on a running cluster, for check",
		Long: `Record runs the workload against a cluster while you cause the faults. Heal them
before --duration ends: it then reads every key back and drains its streams.
It leaves its keys and one named consumer behind. BATON_PASSWORD holds the password.

To record on several machines, give all the same --run, --groups and --group-life,
state how far their clocks may be from true time, and check the files together.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("run") && !cmd.Flags().Changed("clock-uncertainty") {
				return errors.New("--run is for records that are checked together, so state --clock-uncertainty too")
			}
			if l.Run == "" {
				l.Run = randomName()
			}
			config, err := l.config()
			if err != nil {
				return err
			}
			if source == "" {
				source = randomName()
			}
			if strings.Contains(source, ">") || uncertainty < 0 {
				return errors.New("--name cannot contain >, nor --clock-uncertainty be negative")
			}
			config.Password, config.Shared = os.Getenv("BATON_PASSWORD"), true
			if err := workload.Probe(&system.Host{}, config); err != nil {
				return err
			}
			file, err := createRecord(args[0])
			if err != nil {
				return err
			}
			record := faults.NewRecorder(source, uncertainty)
			finishRecord := record.Divert(file)
			stopPolling, err := faults.PollTrims(cmd.Context(), record, client.New(client.Options{Addrs: config.Addrs, Password: config.Password}))
			if err != nil {
				return err
			}
			running := workload.Start(&system.Host{}, record, config)
			ctx, cancel := context.WithTimeout(cmd.Context(), l.duration)
			defer cancel()
			<-ctx.Done()
			fmt.Fprintln(cmd.ErrOrStderr(), "reading back and draining")
			err = running.Finish()
			stopPolling()
			return errors.Join(err, finishRecord(), file.Close())
		},
	}
	flags := cmd.Flags()
	l.declare(flags)
	flags.StringSliceVar(&l.Addrs, "addr", nil, "the nodes' client addresses, as they advertise them")
	flags.StringSliceVar(&l.Gateways, "gateway", nil, "gateways to send commands through as well")
	flags.StringVar(&l.Run, "run", "", "a name for the keys that is new to the cluster (default: a random one)")
	flags.StringVar(&source, "name", "", "this record's name, unique among those checked together (default: a random one)")
	flags.DurationVar(&uncertainty, "clock-uncertainty", 0, "the most that this machine's clock may be from true time")
	_ = cmd.MarkFlagRequired("addr") // fails only for a flag that does not exist
	return cmd
}

func randomName() string { return strings.ToLower(rand.Text()[:6]) }
