package proxies

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cli/local"
	"example.com/baton/internal/cli/settings"
	"example.com/baton/internal/testing/testcluster"
)

// A peer is another maker's proxy. It returns its configuration, and the arguments that run it on that file.
type peer func(listen string, servers []string, file string) (config string, args []string)

// nutcracker has one connection to each server, which batches best, and buffers that suit small values.
func nutcracker(listen string, servers []string, file string) (string, []string) {
	config := fmt.Sprintf("pool:\n  listen: %s\n  redis: true\n  hash: crc16\n  distribution: modula\n  preconnect: true\n  backlog: 4096\n  servers:\n", listen)
	for _, addr := range servers {
		config += fmt.Sprintf("   - %s:1\n", addr)
	}
	_, port := settings.Addr(listen).Split()
	return config, []string{
		"nutcracker", "--conf-file", file, "--pid-file", file + ".pid", "--mbuf-size", "1024",
		"--stats-addr", "127.0.0.1", "--stats-port", strconv.Itoa(port + 1),
	}
}

// haproxy copies bytes to one server, and knows nothing of them.
func haproxy(listen string, servers []string, file string) (string, []string) {
	const config = `global
  nbthread 1
  maxconn 2000
listen redis
  mode tcp
  bind %s
  timeout connect 5s
  timeout client 1h
  timeout server 1h
  server only %s
`
	return fmt.Sprintf(config, listen, servers[0]), []string{"haproxy", "-db", "-f", file}
}

// with runs the peer on one core, for as long as use takes.
func (p peer) with(ctx context.Context, r *rig.Rig, servers []string, use func(proxy) error) (err error) {
	dir, err := os.MkdirTemp(r.Dir, "baton-benchmark-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	port, release, err := testcluster.ReservePorts(0, 1)
	if err != nil {
		return err
	}
	defer release()
	listen, file := "127.0.0.1:"+strconv.Itoa(port), filepath.Join(dir, "config")
	config, args := p(listen, servers, file)
	if err := os.WriteFile(file, []byte(config), 0o600); err != nil {
		return err
	}
	cmd := exec.Command("taskset", append([]string{"--cpu-list", strconv.Itoa(*firstCore)}, args...)...)
	cmd.SysProcAttr = testcluster.EndWithParent()
	process, err := local.Start(cmd, dir)
	if err != nil {
		return err
	}
	defer process.Signal(syscall.SIGKILL)
	for process.Running() && ctx.Err() == nil {
		if conn, err := net.Dial("tcp", listen); err == nil {
			return errors.Join(conn.Close(), use(proxy{listen, process.Pid()}))
		}
		_ = client.Pause(ctx, 10*time.Millisecond)
	}
	return errors.Join(fmt.Errorf("%s did not start: %s", args[0], local.LogTail(dir, 5)), ctx.Err())
}
