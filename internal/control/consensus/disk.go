package consensus

import (
	"errors"
	"fmt"
	"io/fs"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/storage/blockfile"
)

// The Raft file is a block file of updates, as CBOR. The first holds a snapshot, and later
// ones are appended into space that was reserved, so that a full disk does not stop a vote.
// It ends at the first bad block: whatever that loses makes an old disk, which any restart allows for.
const (
	fileName                      = "raft"
	fileFormat   blockfile.Format = "batonrft"
	reserveBytes                  = 8 << 20
)

type update struct {
	Term, Vote, Commit uint64
	Snapshot           *snapshot `cbor:",omitempty"`
	Entries            [][]byte  `cbor:",omitempty"`
}

type snapshot struct {
	At  position
	Map *partmap.Map // nil for a node that has not been sent one
}

// position is a place in a Raft log.
type position struct{ Term, Index uint64 }

func (a position) behind(b position) bool {
	return a.Term < b.Term || a.Term == b.Term && a.Index < b.Index
}

func marshal(m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return b
}

func (u *update) add(entries []*pb.Entry) {
	for _, e := range entries {
		u.Entries = append(u.Entries, marshal(e))
	}
}

// file is used by one thread at a time.
type file struct {
	disk    host.Disk
	encoder blockfile.Encoder
	offset  int64 // 0 until the file exists
}

// Create writes the Raft file of a new cluster's first node.
func Create(disk host.Disk, m *partmap.Map) error {
	return (&file{disk: disk}).write(&update{Term: 1, Commit: 1, Snapshot: &snapshot{position{1, 1}, m}})
}

// Forget removes the Raft file, if there is one.
func Forget(disk host.Disk) error {
	if err := disk.Remove(fileName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f *file) write(u *update) error {
	block := peer.Encode(u)
	if u.Snapshot != nil {
		w := blockfile.Create(f.disk, fileName, fileFormat)
		w.Block(block)
		f.encoder, f.offset = w.Encoder(), w.Size()
		return w.Commit(fileName, f.offset+reserveBytes)
	}
	out, err := f.disk.Open(fileName, host.Buffered)
	if err != nil {
		return err
	}
	defer out.Close()
	b := append(f.encoder.Header(nil, block), block...)
	if _, err := out.WriteAt(b, f.offset); err != nil {
		return fmt.Errorf("write %s: %w", fileName, err)
	}
	f.offset += int64(len(b))
	return out.Sync()
}

// read replays the file into storage, and returns the map of its snapshot.
func (f *file) read(storage *raft.MemoryStorage) (m *partmap.Map, err error) {
	r, err := blockfile.Open(f.disk, fileName, fileFormat)
	for err == nil {
		var u update
		if err = r.Value(&u); err != nil {
			_ = r.Close()
			break
		}
		if f.encoder, f.offset = r.Encoder, r.Offset; u.Snapshot != nil {
			m = u.Snapshot.Map
		}
		if err := u.replay(storage); err != nil {
			return nil, errors.Join(fmt.Errorf("read %s: %w", fileName, err), r.Close())
		}
	}
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, blockfile.ErrCorrupt) {
		return nil, fmt.Errorf("read %s: %w", fileName, err)
	}
	if f.offset == 0 {
		return nil, nil
	}
	// What a killed process wrote may not be durable yet, and will now be counted as such.
	out, err := f.disk.Open(fileName, host.Buffered)
	if err != nil {
		return nil, err
	}
	return m, errors.Join(out.Sync(), out.Close(), f.disk.Sync())
}

func (u *update) replay(storage *raft.MemoryStorage) error {
	if s := u.Snapshot; s != nil && s.Map != nil {
		if err := storage.ApplySnapshot(&pb.Snapshot{Metadata: metadata(s.At, s.Map)}); err != nil {
			return err
		}
	}
	entries := make([]*pb.Entry, len(u.Entries))
	for i, b := range u.Entries {
		entries[i] = &pb.Entry{}
		if err := proto.Unmarshal(b, entries[i]); err != nil {
			return err
		}
	}
	return errors.Join(storage.Append(entries), storage.SetHardState(u.hardState()))
}

func (u *update) hardState() *pb.HardState {
	return &pb.HardState{Term: new(u.Term), Vote: new(u.Vote), Commit: new(u.Commit)}
}

func confState(m *partmap.Map) *pb.ConfState {
	state := &pb.ConfState{}
	if m != nil {
		for _, id := range m.Voters() {
			state.Voters = append(state.Voters, uint64(id))
		}
	}
	return state
}

func metadata(at position, m *partmap.Map) *pb.SnapshotMetadata {
	return &pb.SnapshotMetadata{Index: new(at.Index), Term: new(at.Term), ConfState: confState(m)}
}
