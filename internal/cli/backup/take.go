package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Take backs a running cluster up into dir, which must be new or empty. If it fails it removes its files.
func Take(ctx context.Context, c *client.Client, dir string, parallel int, progress *Progress) (*Manifest, error) {
	began := time.Now()
	c, status, err := findCluster(ctx, c)
	if err != nil {
		return nil, err
	}
	m := newManifest(status, began)
	return m, m.fill(ctx, c, status, dir, parallel, progress, func(ctx context.Context, conn *client.Conn, p int) error {
		f, row := m.file(p), status.Partition(p)
		err := f.write(filePath(dir, p), m.fileLabel(p), progress, func(verb string) (any, error) {
			return conn.Call(ctx, "BATON", "BACKUP", p, verb, blockfile.Version)
		})
		if row.Keys > 0 { // keys may have gone since the status
			f.Memory = row.MemoryBytes / row.Keys * min(f.Keys, row.Keys)
		}
		return err
	})
}

func findCluster(ctx context.Context, c *client.Client) (*client.Client, *admin.Status, error) {
	c, err := c.OneCluster(ctx, client.IdentityPatience)
	if err != nil {
		return nil, nil, err
	}
	status, err := c.StatusOfAllDatabases(ctx)
	if err == nil && len(status.Partitions) == 0 {
		err = fmt.Errorf("the cluster has no partitions yet: %s", client.Describe(status, nil))
	}
	return c, status, err
}

func newManifest(status *admin.Status, began time.Time) *Manifest {
	m := &Manifest{
		ID: partmap.ID(rand.Uint64() | 1), Cluster: status.Cluster, History: status.History, Began: began,
		Copies: status.Copies, MinCopies: status.MinCopies, SkewMs: int64(math.Round(status.ClockSkew * 1000)),
		Files: make([]File, len(status.Partitions)),
	}
	for _, d := range status.Databases {
		m.Databases = append(m.Databases, Database{Number: d.Number, MemoryLimit: d.MemoryLimit})
	}
	return m
}

func everyPartition(ctx context.Context, c *client.Client, status *admin.Status, parallel int, progress *Progress, do job) error {
	var all []int
	for _, row := range status.AllPartitions() {
		all = append(all, row.ID)
	}
	progress.Partitions.Store(int64(len(all)))
	return (&actives{client: c, parallel: parallel, progress: progress, patience: patience}).each(ctx, status, all, do)
}

// fill makes a backup in dir, with a job that writes one partition's file. If it fails it removes the files.
func (m *Manifest) fill(ctx context.Context, c *client.Client, status *admin.Status, dir string, parallel int, progress *Progress, write job) error {
	release, err := claimFolder(dir, m.Source != 0) // what Forward left can be made again
	if err != nil {
		return err
	}
	defer release()
	err = everyPartition(ctx, c, status, parallel, progress, write)
	if err == nil {
		m.Databases = slices.DeleteFunc(m.Databases, func(d Database) bool { return d.File.Bytes == 0 }) // unused at the moment of Forward
		err = errors.Join(syncFolder(dir), syncFolder(filepath.Join(dir, "..")))                         // the names come before the manifest
	}
	if err == nil {
		err = m.write(dir)
	}
	if err != nil {
		for _, p := range m.partitions() {
			_ = os.Remove(filePath(dir, p))
		}
	}
	return err
}

func syncFolder(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	return folder.Sync()
}

// write stores the blocks that ask returns, and describes them in f.
func (f *File) write(path string, label blockfile.Label, progress *Progress, ask func(verb string) (any, error)) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	*f = File{}
	digest := sha256.New()
	w := bufio.NewWriterSize(io.MultiWriter(file, digest), bufferBytes)
	var e blockfile.Encoder
	framing := e.Start(nil, label)
	for verb, note := "START", f.noteBase; ; verb, note, framing = "NEXT", f.noteKeys, framing[:0] {
		reply, err := ask(verb)
		if err != nil {
			return err
		}
		text, _ := reply.(string)
		block := []byte(text) // after the last comes the end block, which is empty
		if err := note(block); err != nil {
			return fmt.Errorf("the node's snapshot cannot be read: %w", err)
		}
		framing = e.Header(framing, block)
		_, _ = w.Write(framing) // a failure is repeated
		if _, err := w.Write(block); err != nil {
			return err
		}
		f.Bytes += int64(len(framing) + len(block))
		if progress.Bytes.Add(int64(len(block))); len(block) == 0 {
			break
		}
	}
	if err := w.Flush(); err != nil {
		return err
	}
	digest.Sum(f.SHA256[:0])
	return file.Sync()
}

func (f *File) noteBase(block []byte) error {
	var base history.Base
	err := blockfile.Decode(block, &base)
	f.Epoch, f.Seq = base.Branches.At(base.Index).Epoch(), base.Seq
	return err
}

func (f *File) noteKeys(block []byte) (err error) {
	for c := (record.Change{}); len(block) > 0 && err == nil; {
		if block, err = c.Cut(block); c.Op == record.Put {
			f.Keys++
		}
	}
	return err
}
