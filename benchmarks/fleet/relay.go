// Package fleet holds the programs that measure a cluster on several machines. Unlike the other
// benchmarks they start no nodes: run each on a machine beside a cluster that is under load.
package fleet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// A relay's message is as large as a write of the on-sale. Its first byte says what to do, and one byte answers it.
const (
	messageBytes = 300

	echo byte = 0 // answer at once
	save byte = 1 // sync it, then answer
	lead byte = 2 // have the other copies save it while saving it here, then answer
)

// relayFileBytes are written beforehand and used in a ring, as a journal is, so that a sync changes no metadata.
const relayFileBytes = 4 << 20

// Relay returns the least that any server must do to sync a write on three machines.
func Relay() *cobra.Command {
	cmd := &cobra.Command{Use: "relay", Short: "Serve a bare relay that syncs three copies, for `lone` to compare with", Args: cobra.NoArgs}
	listen := cmd.Flags().String("listen", "127.0.0.1:7500", "where to serve anyone who can reach it")
	dir := cmd.Flags().String("dir", "", "folder on the disk to measure (default: the temporary folder)")
	copies := cmd.Flags().StringSlice("copies", nil, "the relays that hold this one's other copies")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		listener, err := net.Listen("tcp", *listen)
		if err != nil {
			return err
		}
		return serveRelay(cmd.Context(), listener, *dir, *copies)
	}
	return cmd
}

func serveRelay(ctx context.Context, listener net.Listener, dir string, copies []string) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	file, err := os.CreateTemp(dir, "relay-")
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Write(make([]byte, relayFileBytes))
	if err := errors.Join(err, file.Sync(), os.Remove(file.Name())); err != nil {
		return err
	}
	var serving sync.WaitGroup
	defer func() {
		stop()
		serving.Wait() // they use the file
	}()
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		serving.Go(func() {
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			r := &relay{file: file, copies: copies}
			_ = r.serve(conn) // the client sees its connection close, and counts an error
			for _, c := range append(r.links, conn) {
				_ = c.Close()
			}
		})
	}
}

// A relay serves one connection.
type relay struct {
	file   *os.File
	offset int64
	copies []string
	links  []net.Conn
}

func (r *relay) serve(conn net.Conn) error {
	message := make([]byte, messageBytes)
	for {
		_, err := io.ReadFull(conn, message)
		if err == nil && message[0] == save {
			err = r.save(message)
		} else if err == nil && message[0] == lead {
			err = r.lead(message)
		}
		if err == nil {
			_, err = conn.Write(message[:1])
		}
		if err != nil {
			return err
		}
	}
}

func (r *relay) save(message []byte) error {
	r.offset = (r.offset + 4096) % relayFileBytes
	_, err := r.file.WriteAt(message, r.offset)
	return errors.Join(err, unix.Fdatasync(int(r.file.Fd())))
}

func (r *relay) lead(message []byte) (err error) {
	for _, addr := range r.copies[len(r.links):] {
		link, err := net.Dial("tcp", addr)
		if err != nil {
			return err
		}
		r.links = append(r.links, link)
	}
	message[0] = save
	for _, link := range r.links {
		_, failed := link.Write(message)
		err = errors.Join(err, failed)
	}
	err = errors.Join(err, r.save(message))
	for _, link := range r.links {
		_, failed := link.Read(message[:1])
		err = errors.Join(err, failed)
	}
	return err
}
