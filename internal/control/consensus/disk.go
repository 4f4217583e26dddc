package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
)

// The Raft file is a block file of updates, as CBOR. The first holds a snapshot. Later ones are appended into space
// that was reserved, so that a full disk does not stop a vote. Reading stops at the first bad block. Losing the rest is
// like starting on an old disk, which every restart allows for (rejoin.go).
const (
	// FileName is the Raft file's name.
	FileName                      = "raft"
	fileFormat   blockfile.Format = "batonrft"
	reserveBytes                  = 8 << 20
)

type update struct {
	Term, Vote, Commit uint64
	Snapshot           *snapshot `cbor:",omitempty"`
	Entries            [][]byte  `cbor:",omitempty"`
	Emptied            bool      `cbor:",omitempty"` // see rejoin
}

type snapshot struct {
	At     position
	Map    *partmap.Map   // nil for a node that has not been sent one
	Floors partmap.Floors `cbor:",omitempty"`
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

func label(owner blockfile.Owner) blockfile.Label {
	return blockfile.Label{Format: fileFormat, Owner: owner}
}

// FileUpgrade says how to label a Raft file of format 1.
func FileUpgrade(owner blockfile.Owner) blockfile.Upgrade {
	return blockfile.Upgrade{Label: label(owner), Reserve: reserveBytes}
}

// file is used by one thread at a time, apart from its atomic fields.
type file struct {
	host    host.Host
	owner   blockfile.Owner
	encoder blockfile.Encoder
	offset  int64 // 0 until the file exists
	emptied bool  // as it was read

	reserveEnd    int64
	snapshotIndex uint64 // of the last

	rewrites int
	synced   atomic.Pointer[extent] // nil while the file is being replaced
	damaged  atomic.Bool            // the next write must be afresh
}

func newFile(h host.Host, m *partmap.Map, self partmap.NodeID) *file {
	return &file{host: h, owner: blockfile.Owner{Cluster: uint64(m.Cluster), Node: uint32(self)}}
}

// Create writes the Raft file of a new cluster's first node.
func Create(h host.Host, self partmap.NodeID, m *partmap.Map) error {
	return newFile(h, m, self).replace(peer.Encode(&update{Term: 1, Commit: 1, Snapshot: &snapshot{At: position{1, 1}, Map: m}}), reserveBytes)
}

// Join writes the Raft file of a node that joins with an empty folder. So a voter that finds none later has lost it. One
// that joined in an earlier boot has lost its disk, and may have voted whatever the directory says, since that may be old.
func Join(h host.Host, self partmap.Member, directory *partmap.Map) error {
	n := directory.Node(self.Node)
	return newFile(h, directory, self.Node).replace(peer.Encode(&update{Snapshot: &snapshot{}, Emptied: n != nil && n.FirstBoot != self.Boot}), reserveBytes)
}

// isLong reports that the file should start afresh, while most of its reserve is left.
func (f *file) isLong() bool { return f.reserveEnd-f.offset < reserveBytes*3/4 }

// save replaces the file with whole, or appends change if whole is nil or does not fit. Either may be nil. With no
// change it appends whole instead, if that has a later snapshot.
// If there is no room for any of that it waits, and until then the node takes no part in the group.
func (f *file) save(whole, change *update) error {
	const fullPause = 100 * time.Millisecond
	for {
		err := error(syscall.ENOSPC)
		if whole != nil {
			err = f.replace(peer.Encode(whole), reserveBytes)
		}
		if errors.Is(err, syscall.ENOSPC) && whole != nil && !f.holds(cmp.Or(change, whole)) {
			err = f.renew(peer.Encode(whole))
		}
		if errors.Is(err, syscall.ENOSPC) && change == nil && f.mayFollow(whole) {
			err = f.append(peer.Encode(whole))
		}
		if err == nil {
			f.snapshotIndex = whole.Snapshot.At.Index
		}
		if errors.Is(err, syscall.ENOSPC) && change != nil && f.offset != 0 {
			err = f.append(peer.Encode(change))
		}
		if !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		f.host.Sleep(fullPause)
	}
}

func (f *file) mayFollow(whole *update) bool {
	return f.offset != 0 && !f.damaged.Load() && whole.Snapshot.At.Index > f.snapshotIndex
}

// holds reports whether the reserve has room for an update, and for the zeros that mark the end.
func (f *file) holds(u *update) bool {
	return f.offset+int64(len(peer.Encode(u)))+blockfile.EndZeros <= f.reserveEnd
}

// renew replaces the file, and only then makes its reserve, in the room of the old one. It is the last resort, since
// another writer may take that room first.
func (f *file) renew(block []byte) error {
	if err := f.replace(block, blockfile.EndZeros); err != nil {
		return err
	}
	out, err := f.host.Disk().Open(FileName, host.Buffered)
	if err != nil {
		return err
	}
	defer out.Close()
	if out.Allocate(f.offset+reserveBytes) == nil { // or else the next write tries again
		f.reserveEnd = f.offset + reserveBytes
	}
	return out.Sync()
}

func (f *file) replace(block []byte, reserve int64) error {
	w := blockfile.Create(f.host.Disk(), FileName, label(f.owner))
	defer w.Discard()
	w.Block(block)
	encoder, offset := w.Encoder(), w.Size()
	if err := w.Finish(offset + reserve); err != nil {
		return err
	}
	f.synced.Store(nil)
	f.offset = 0 // if the rest fails, it is unknown which file has the name
	if err := w.Rename(FileName); err != nil {
		return err
	}
	if err := f.host.Disk().Sync(); err != nil {
		return err
	}
	f.reserveEnd = offset + reserve
	f.rewrites++
	f.damaged.Store(false)
	f.advance(encoder, offset)
	return nil
}

func (f *file) append(block []byte) error {
	out, err := f.host.Disk().Open(FileName, host.Buffered)
	if err != nil {
		return err
	}
	defer out.Close()
	encoder := f.encoder
	b := append(encoder.Header(nil, block), block...)
	if _, err := out.WriteAt(b, f.offset); err != nil {
		return fmt.Errorf("write %s: %w", FileName, err)
	}
	if err := out.Sync(); err != nil {
		return err
	}
	f.advance(encoder, f.offset+int64(len(b)))
	return nil
}

func (f *file) advance(encoder blockfile.Encoder, offset int64) {
	f.encoder, f.offset = encoder, offset
	f.synced.Store(&extent{f.rewrites, offset, encoder})
}

// read replays the file into storage, and returns its last snapshot. It tells found of any damage.
func (f *file) read(storage *raft.MemoryStorage, found func(error)) (last snapshot, err error) {
	disk := f.host.Disk()
	r, err := blockfile.Open(disk, FileName, label(f.owner))
	if err == nil {
		defer r.Close()
	}
	for err == nil {
		var u update
		if err = r.Value(&u); err != nil {
			break
		}
		f.emptied = u.Emptied
		if f.advance(r.Encoder, r.Offset); u.Snapshot != nil {
			f.snapshotIndex = u.Snapshot.At.Index
			if last = *u.Snapshot; last.Map != nil {
				last.Map.AddDatabases()
			}
		}
		if err := u.replay(storage); err != nil {
			return snapshot{}, blockfile.ReadError(FileName, err)
		}
	}
	switch {
	case !blockfile.Damaged(err):
		return snapshot{}, blockfile.ReadError(FileName, err)
	case errors.Is(err, fs.ErrNotExist): // see Open
	case f.offset == 0 || !r.EndsInZeros():
		found(blockfile.ReadError(FileName, fmt.Errorf("%w, or a crash tore its last write", err)))
		f.damaged.Store(f.offset > 0) // else there is nothing to write yet
	}
	if f.offset == 0 {
		return snapshot{}, nil
	}
	// What a killed process wrote may not be durable yet, and will now be counted as such.
	out, err := disk.Open(FileName, host.Buffered)
	if err != nil {
		return snapshot{}, err
	}
	f.reserveEnd, err = out.Size()
	return last, errors.Join(err, out.Sync(), out.Close(), disk.Sync())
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
