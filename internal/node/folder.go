package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/scrub"
)

// An identity file is a block file with one identity, as CBOR. It is the one file that peers
// cannot refill, so it is kept twice. The first is written first, and so is never the older.
var identityFiles = [...]string{"identity", "identity-twin"}

const identityFormat blockfile.Format = "batonnod"

func (id *identity) owner() blockfile.Owner {
	return blockfile.Owner{Cluster: uint64(id.Directory.Cluster), Node: uint32(id.Node)}
}

func (id *identity) label() blockfile.Label {
	return blockfile.Label{Format: identityFormat, Owner: id.owner()}
}

// folder keeps the identity files, which say whose all the others must be, and which releases may open them.
type folder struct {
	host     host.Host
	log      *slog.Logger
	scrubber *scrub.Scrubber

	writing  atomic.Bool
	saved    atomic.Pointer[savedIdentity]
	unsaved  atomic.Bool   // the last try to write them failed
	level    atomic.Uint32 // the format level that they are stamped with
	stamping atomic.Bool   // a thread is raising it
}

type savedIdentity struct {
	label blockfile.Label
	block []byte
}

func newFolder(h host.Host, log *slog.Logger) *folder {
	f := &folder{host: h, log: log, scrubber: scrub.New(h, log)}
	f.scrubber.Add(f)
	return f
}

// identityFile is the outcome of reading one.
type identityFile struct {
	id       *identity
	block    []byte
	labelled bool
	stamp    blockfile.Stamp
	err      error
}

func readIdentityFile(disk host.Disk, name string) (found identityFile) {
	f, err := blockfile.Inspect(disk, name, identityFormat)
	if err != nil {
		return identityFile{err: blockfile.ReadError(name, err)}
	}
	defer f.Close()
	if found.block, err = f.Next(); err == nil && (blockfile.Decode(found.block, &found.id) != nil || found.id == nil || found.id.Directory == nil) {
		err = fmt.Errorf("%w: it holds no identity", blockfile.ErrCorrupt)
	}
	if err != nil {
		return identityFile{err: blockfile.ReadError(name, err)}
	}
	found.labelled, found.stamp = f.Labelled, f.Stamp
	return found
}

// open returns the folder's identity, or nil for a new folder. It upgrades a folder
// of formats 1 to 3, and mends an identity file that is damaged from the other.
func (f *folder) open() (*identity, error) {
	disk := f.host.Disk()
	if err := blockfile.RemoveTemporaries(disk); err != nil {
		return nil, err
	}
	var files []identityFile
	var errs []error
	for _, name := range identityFiles {
		file := readIdentityFile(disk, name)
		if file.err != nil && !blockfile.Damaged(file.err) {
			return nil, file.err
		}
		files, errs = append(files, file), append(errs, file.err)
	}
	const advice = "so move the folder aside and let the node join again"
	if !slices.Contains(errs, nil) {
		if err := errors.Join(errs...); errors.Is(err, blockfile.ErrCorrupt) || hasJournal(disk) {
			return nil, fmt.Errorf("%w; which cluster the data belongs to is unknown, %s", err, advice)
		}
		return nil, nil
	}
	chosen, err := chooseIdentity(disk, files)
	if err != nil {
		return nil, err
	} else if chosen == nil {
		return nil, fmt.Errorf("the identity files are another node's than most files here, %s", advice)
	}
	f.saved.Store(&savedIdentity{chosen.id.label(), chosen.block})
	whole := true
	for i, file := range files {
		if file.err == nil && file.id.owner() != chosen.id.owner() {
			file.err = blockfile.ReadError(identityFiles[i], fmt.Errorf("%w: it is %v", blockfile.ErrCorrupt, file.id.label()))
		}
		// A missing twin is no damage in a folder of format 1, or if the node was killed as it joined.
		if file.err != nil && (!errors.Is(file.err, fs.ErrNotExist) || chosen.labelled && hasJournal(disk)) {
			f.scrubber.Found(file.err)
		}
		if file.err == nil {
			f.level.Store(uint32(max(f.Level(), file.stamp.Level(), format.Oldest)))
		}
		whole = whole && file.labelled && bytes.Equal(file.block, chosen.block)
	}
	if !chosen.labelled {
		if err := upgradeFolder(disk, chosen.id, f.log); err != nil {
			return nil, fmt.Errorf("upgrade the folder from format 1: %w", err)
		}
		return chosen.id, f.write()
	}
	// An earlier release would pass over what this one adds to the other files, so it must find an identity that it refuses.
	stamp := blockfile.StampOf(f.Level())
	earlier := slices.ContainsFunc(files, func(file identityFile) bool { return file.err == nil && file.stamp != stamp })
	if earlier || !whole && !hasJournal(disk) { // once there is a journal, a missing twin counts as damage
		return chosen.id, f.restamp(stamp, whole)
	}
	if !whole {
		f.mend()
	}
	return chosen.id, nil
}

// chooseIdentity returns the identity file that agrees with most of the labelled files about their owner, or nil if
// neither does. A node that believed another node's identity file would take all its own files for damaged, and discard
// them.
func chooseIdentity(disk host.Disk, files []identityFile) (chosen *identityFile, err error) {
	counts, err := countOwners(disk)
	most := 0
	for _, n := range counts {
		most = max(most, n)
	}
	for i, file := range files {
		if file.err == nil && counts[file.id.owner()] == most && (chosen == nil || file.labelled && !chosen.labelled) {
			chosen = &files[i]
		}
	}
	return chosen, err
}

func countOwners(disk host.Disk) (map[blockfile.Owner]int, error) {
	counts := map[blockfile.Owner]int{}
	names, err := disk.List()
	for _, name := range names {
		label, known := labelOf(name, blockfile.Owner{})
		if !known {
			continue
		}
		// What is wrong with a file is for its own reader to say.
		if file, err := blockfile.Inspect(disk, name, label.Format); err == nil {
			if _ = file.Close(); file.Labelled {
				counts[file.Label.Owner]++
			}
		}
	}
	return counts, err
}

func hasJournal(disk host.Disk) bool {
	journal, err := disk.Open("journal", host.ReadOnly)
	if err == nil {
		_ = journal.Close()
	}
	return !errors.Is(err, fs.ErrNotExist)
}

// saveIdentity writes both identity files. Any thread that may block may call it.
func (f *folder) saveIdentity(id *identity) error {
	defer f.lock()()
	f.saved.Store(&savedIdentity{id.label(), peer.Encode(id)})
	return f.write()
}

// Level implements peer.Folder. A new folder is at Level3, so that it raises no cluster that it asks to join.
func (f *folder) Level() format.Level { return format.Level(f.level.Load()).Stated() }

// Stamp implements peer.Folder. A folder that has no identity yet gets the stamp with it.
func (f *folder) Stamp(level format.Level) error {
	defer f.lock()()
	if level <= f.Level() {
		return nil
	}
	if f.saved.Load() != nil {
		unreadable := func(name string) bool { return readIdentityFile(f.host.Disk(), name).err != nil }
		if err := f.restamp(blockfile.StampOf(level), !slices.ContainsFunc(identityFiles[:], unreadable)); err != nil {
			return err
		}
		f.log.Info("stamped the folder, which earlier releases now refuse", "level", level)
	}
	f.level.Store(uint32(level))
	return nil
}

// restamp writes both files with a stamp. On a full disk it does so in place, if both are whole: should a crash tear
// one, the other is left.
func (f *folder) restamp(stamp blockfile.Stamp, whole bool) error {
	err := f.writeBy(stamp.Create)
	if whole && errors.Is(err, syscall.ENOSPC) {
		return f.writeBy(stamp.Overwrite)
	}
	return err
}

// lock is no mutex, since its holder waits for the disk.
func (f *folder) lock() (unlock func()) {
	for f.writing.Swap(true) {
		f.host.Sleep(time.Millisecond)
	}
	return func() { f.writing.Store(false) }
}

func (f *folder) write() error { return f.writeBy(blockfile.StampOf(f.Level()).Create) }

func (f *folder) writeBy(create func(host.Disk, string, blockfile.Label) *blockfile.Writer) (err error) {
	saved := f.saved.Load()
	for _, name := range identityFiles {
		w := create(f.host.Disk(), name, saved.label)
		w.Block(saved.block)
		w.End()
		if err = w.Commit(name, 0); err != nil {
			break
		}
	}
	f.unsaved.Store(err != nil)
	return err
}

func (f *folder) mend() {
	if err := f.write(); err != nil {
		f.log.Warn("cannot write the identity files again", "error", err)
	}
}

// Scrub implements scrub.Files. It writes both files again unless both hold what was last saved.
func (f *folder) Scrub(p *scrub.Pass) {
	defer f.lock()()
	stale := f.unsaved.Load()
	damaged := stale
	for _, name := range identityFiles {
		file := readIdentityFile(p.Disk, name)
		if file.err == nil && !stale && (!file.labelled || !bytes.Equal(file.block, f.saved.Load().block)) {
			file.err = blockfile.ReadError(name, fmt.Errorf("%w: it is not what this node last wrote", blockfile.ErrCorrupt))
		}
		damaged = p.Checked(name, file.err) || damaged
	}
	if damaged {
		f.mend()
	}
}

// Mending implements scrub.Files.
func (f *folder) Mending() bool { return false }
