package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/baton/client"
	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

// A primary's stream holds commands, and the import sends them on to the cluster. Wherever that might not have the effect
// that it had on the source, the command's keys are stale, and are copied whole from the source. That one remedy covers:
//
//   - A command that Baton lacks or refuses, as when its keys span slots.
//   - One that counts a deadline from "now", as Redis 6 sends them.
//   - One that arrives after its key has expired here, or been evicted. A Redis replica leaves expiry to its primary, but Baton does not. So an
//     INCR just before the deadline would start again from 0, and a PERSIST would find nothing. Such a command is sent
//     in a transaction behind a probe, which says whether the key was there. See marks for how most are spared that.
//   - One that edits or reads the bytes of a HyperLogLog, which differ by server.
//   - One that reads a stale key and writes another.
//   - A COPY of a hash whose fields have deadlines. Valkey leaves out those that are due by its clock, and tells no replica.
//
// A stale key's commands are passed over until its copy has been written. Copying on every write would be simpler, but
// the source stops for as long as it dumps a key, and a large sorted set that is written all the time
// would be dumped all the time.

// A batch is the commands that have been queued for the cluster, and whose outcome is not known yet.
type batch struct {
	*shard
	steps  []step
	copies int // among those
}

type step struct {
	name     string
	end      int64 // its offset
	database int
	keys     [][]byte
	replies  int // that it is owed; 0 if it was not sent
	probes   int // how many of its transaction's replies come before its own
	isCopy   bool
}

// addKeyless reports whether a command is one of those that are known to name no key.
func (b *batch) addKeyless(name string, args [][]byte) (known bool, err error) {
	switch name {
	case "ping", "replconf", "publish", "spublish", "script":
	case "multi": // nobody reads the cluster yet, so a transaction may arrive in parts
		b.transaction = &transaction{slots: map[int]bool{}}
	case "exec":
		b.transaction = nil
	case "select":
		b.database = b.databaseOf(args[len(args)-1])
	case "flushall", "flushdb":
		b.followed.Add(1)
		if err = b.collect(); err == nil {
			err = b.flush(func(database int) bool { return name == "flushall" || database == b.database })
		}
	case "swapdb":
		err = b.resnapshot(name)
	case "trimslots":
		err = errResharding
	case "sflush", "cluster":
		if name == "cluster" && !hasOption(args[1:], "flushslot") {
			return true, errResharding
		}
		err = cmp.Or(b.keep("some of its slots have been flushed"), b.resnapshot(name))
	default:
		return false, nil
	}
	return true, err
}

func (b *batch) add(args [][]byte) error {
	name := strings.ToLower(string(args[0]))
	if known, err := b.addKeyless(name, args); known {
		return err
	}
	b.followed.Add(1)
	b.noteWrite(name, args)
	switch name {
	case "restore-asking":
		return errResharding
	case "del", "unlink":
		for _, key := range args[1:] {
			if !b.slots[resp.Slot(key)] {
				continue // it is a stray, and its namesake is another shard's
			}
			if err := b.write("del", [][]byte{args[0], key}, [][]byte{key}, true); err != nil {
				return err
			}
		}
		return nil
	case "mset", "msetnx":
		for pair := range slices.Chunk(args[1:], 2) {
			if name == "msetnx" && b.database == 0 && resp.Slot(pair[0]) != resp.Slot(args[1]) {
				b.warnings.wouldFail(name, "its keys span slots")
			}
			if err := b.write("set", append([][]byte{args[0]}, pair...), [][]byte{pair[0]}, true); err != nil {
				return err
			}
		}
		return nil
	}
	if to, crosses := b.destination(name, args); crosses {
		b.warnings.wouldFail(name, "Baton moves no key between databases, so both are copied")
		err := b.catchUpCopies()
		b.steps = append(b.steps, step{end: b.offset, database: b.database, keys: [][]byte{args[1]}},
			step{end: b.offset, database: to.database, keys: [][]byte{[]byte(to.name)}})
		return err
	}
	if spec, _ := command.Lookup(args); spec != nil && spec.Scope == command.Keyed {
		if keys := slices.Collect(spec.Keys(args)); len(keys) > 0 {
			return b.write(name, args, keys, true)
		}
	}
	keys, err := b.askKeys(name, args)
	if err != nil {
		return sourceError{fmt.Errorf("ask for the keys of %.40q: %w", name, err)}
	}
	if len(keys) > 0 {
		b.warnings.wouldFail(name, "Baton lacks it, so its keys are copied")
		return b.write(name, args, keys, false)
	}
	own := b.keyRanges[name].name
	if known, err := b.addKeyless(own, args); known {
		b.warnings.wouldFail(name, "the source has renamed it")
		return err
	}
	if !changesNoKey(own) {
		return b.resnapshot(name)
	}
	b.warnings.wouldFail(name, "Baton lacks it, and it names no key, so it is passed over")
	return nil
}

// changesNoKey knows the commands on functions and search indexes. Any other that names no key may have changed them all.
func changesNoKey(name string) bool {
	return slices.ContainsFunc([]string{"function", "tfunction", "ft.", "_ft.", "search.", "rg.", "_rg_"}, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

func (b *batch) databaseOf(arg []byte) int { return b.AsDatabase.Of(int(redisio.Int(arg))) }

// destination returns the key that a command writes in another database, if it does.
func (b *batch) destination(name string, args [][]byte) (to keyID, crosses bool) {
	var key, database []byte
	if name == "move" && len(args) > 2 {
		key, database = args[1], args[2]
	}
	for i := 3; name == "copy" && i+1 < len(args); i++ {
		if command.Is(args[i], "db") {
			key, database = args[2], args[i+1]
		}
	}
	return keyID{b.databaseOf(database), string(key)}, database != nil
}

// write adds a step. It is sent only if none of its keys is stale.
func (b *batch) write(name string, args, keys [][]byte, sendable bool) error {
	b.noteSlots(name, keys)
	for _, key := range keys {
		if k := b.stale.byID[keyID{b.database, string(key)}]; k != nil && !k.sent && k.copy != nil && k.copy.Offset < b.offset {
			if err := b.catchUpCopies(); err != nil {
				return err
			}
		}
	}
	for _, key := range keys {
		id := keyID{b.database, string(key)}
		sendable = sendable && !b.stale.blocks(id) && !b.lacking[id] && b.misfit(b.database, key) == nil
		sendable = sendable && b.marks.get(b.database, key)&marksThatMislead(name) == 0
	}
	st := step{name: name, end: b.offset, database: b.database, keys: keys}
	if sendable && fits(args) && !countsFromNow(name, args) {
		b.send(&st, args)
	}
	b.steps = append(b.steps, st)
	return nil
}

// fits reports whether a command is within the limits past which the connection would be closed.
func fits(args [][]byte) bool {
	const framingBytes = 16
	size := 0
	for _, arg := range args {
		if size += len(arg) + framingBytes; len(arg) > resp.MaxValueBytes {
			return false
		}
	}
	return size < redisio.MaxCommandBytes && len(args) < once.MaxArgs
}

func hasOption(options [][]byte, names ...string) bool {
	return slices.ContainsFunc(options, func(option []byte) bool {
		return slices.ContainsFunc(names, func(name string) bool { return command.Is(option, name) })
	})
}

// marksThatMislead are those of the keys on which a command may have another effect than it had on the source.
func marksThatMislead(name string) mark {
	switch name {
	case "append", "setrange", "setbit", "bitfield", "bitop":
		return counted
	case "copy":
		return mortalFields
	}
	return 0
}

func countsFromNow(name string, args [][]byte) bool {
	switch name {
	case "expire", "pexpire", "setex", "psetex", "getex", "hexpire", "hpexpire", "hgetex":
		return true
	case "set":
		return hasOption(args[3:], "ex", "px")
	case "hsetex":
		return hasOption(args[2:fieldsAt(args)], "ex", "px")
	case "restore":
		return string(args[2]) != "0" && !hasOption(args[4:], "absttl")
	}
	return false
}

// fieldsAt returns the place of the word FIELDS in a command on a hash, or else the command's end.
func fieldsAt(args [][]byte) int {
	at := 2
	for at < len(args) && !command.Is(args[at], "fields") {
		at++
	}
	return at
}

// send queues a command, with probes for whatever it needs that may have expired here.
func (b *batch) send(st *step, args [][]byte) {
	var keys, fields [][]byte
	var had mark
	for _, key := range st.keys {
		m := b.marks.get(b.database, key)
		if had |= m; m&mortal != 0 && needsKey(st.name, args) {
			keys = append(keys, key)
		}
	}
	if had&mortalFields != 0 {
		fields = neededFields(st.name, args)
	}
	for _, key := range st.keys { // RENAME and COPY pass deadlines on
		b.marks.add(b.database, key, had|marksGiven(st.name, args)|b.marksOfAll(b.database))
	}
	b.written[b.database] = true
	b.to.Select(b.database)
	if st.replies, st.probes = 1, len(keys)+min(len(fields), 1); st.probes > 0 {
		st.replies += st.probes + 2
		b.to.Add("MULTI")
		defer b.to.Add("EXEC")
	}
	for _, key := range keys {
		b.to.Add("PEXPIRETIME", key)
	}
	if len(fields) > 0 {
		b.to.Add("HPEXPIRETIME", append([][]byte{args[1], []byte("FIELDS"), redisio.Number(int64(len(fields)))}, fields...)...)
	}
	b.to.Add(st.name, args[1:]...)
}

// needsKey reports whether a command's effect depends on what its key held. A stream has a condition such as NX only if it was met.
func needsKey(name string, args [][]byte) bool {
	switch name {
	case "del", "setnx", "restore":
		return false
	case "set":
		return hasOption(args[3:], "keepttl", "xx", "ifeq")
	}
	return true
}

// neededFields is needsKey for the fields of a hash.
func neededFields(name string, args [][]byte) (fields [][]byte) {
	at, stride := fieldsAt(args), 1
	switch name {
	case "hincrby", "hincrbyfloat":
		return args[2:3]
	case "hsetex":
		if stride = 2; !hasOption(args[2:at], "keepttl", "fxx") {
			return nil
		}
	case "hpersist", "hexpireat", "hpexpireat":
	default:
		return nil
	}
	for at += 2; at < len(args); at += stride {
		fields = append(fields, args[at])
	}
	return fields
}

func marksGiven(name string, args [][]byte) mark {
	switch {
	case name == "expireat" || name == "pexpireat" || name == "set" && hasOption(args[3:], "exat", "pxat"):
		return mortal
	case name == "hexpireat" || name == "hpexpireat" || name == "hsetex" || name == "restore":
		return mortal | mortalFields
	case name == "append" || name == "bitop":
		return measured
	case name == "pfadd" || name == "pfmerge" || name == "pfcount":
		return counted
	}
	return 0
}

// settle returns once the cluster has the effect of every command of the batch, but for the keys whose copies must wait.
func (b *batch) settle() error {
	if err := b.collect(); err != nil {
		return err
	}
	if err := b.mendUntold(); err != nil {
		return err
	}
	return b.copyStale()
}

// collect takes the cluster's replies, and notes which keys are stale.
func (b *batch) collect() error {
	steps := b.steps
	b.steps = nil
	b.to.Send()
	for i := range steps {
		st := &steps[i]
		reply, err := b.to.Replies(st.replies)
		if b.to.Err() != nil {
			return fmt.Errorf("write to the cluster: %w", b.to.Err())
		}
		if st.isCopy {
			b.noteCopy(err)
			continue
		}
		stale := st.replies == 0 || err != nil || slices.ContainsFunc(redisio.Items(reply)[:min(st.probes, len(redisio.Items(reply)))], isMissing)
		for _, key := range st.keys {
			stale = stale || len(st.keys) > 1 && b.stale.byID[keyID{st.database, string(key)}] != nil
		}
		if client.Code(err) == "CROSSSLOT" {
			b.warnings.wouldFail(st.name, "its keys span slots, so they are copied")
		}
		for _, key := range st.keys {
			if stale {
				b.stale.add(keyID{st.database, string(key)}, st.end-1)
			}
		}
	}
	return b.checkSlots(steps)
}

func isMissing(probe any) bool {
	return probe == int64(-2) || slices.ContainsFunc(redisio.Items(probe), isMissing)
}

// keyRange says which of a command's arguments are keys. The zero value leaves that to the source each time.
type keyRange struct {
	first, last, step int
	name              string // its own, whatever the source calls it
}

// askKeys has the source say which keys are named by a command that Baton does not know.
func (s *shard) askKeys(name string, args [][]byte) (keys [][]byte, _ error) {
	r, known := s.keyRanges[name]
	if !known {
		reply, err := s.callSource("COMMAND", []byte("INFO"), []byte(name))
		if err != nil {
			return nil, err
		}
		info := redisio.Item(reply, 0)
		if !slices.ContainsFunc(redisio.Items(redisio.Item(info, 2)), func(flag any) bool { return string(redisio.Bytes(flag)) == "movablekeys" }) {
			r.first, r.last, r.step = int(redisio.Int(redisio.Item(info, 3))), int(redisio.Int(redisio.Item(info, 4))), int(redisio.Int(redisio.Item(info, 5)))
		}
		r.name = strings.ToLower(string(redisio.Bytes(redisio.Item(info, 0))))
		s.keyRanges[name] = r
	}
	if r.first > 0 && r.step > 0 {
		for i := r.first; i < len(args) && (i <= r.last || r.last < 0 && i <= len(args)+r.last); i += r.step {
			keys = append(keys, args[i])
		}
		return keys, nil
	}
	reply, err := s.callSource("COMMAND", append([][]byte{[]byte("GETKEYS")}, args...)...)
	if strings.Contains(client.Message(err), "no key") {
		return nil, nil
	}
	for _, key := range redisio.Items(reply) {
		keys = append(keys, redisio.Bytes(key))
	}
	return keys, err
}

func (s *shard) callSource(name string, args ...[]byte) (reply any, err error) {
	err = s.ask(func() (err error) {
		s.from.Add(name, args...)
		reply, err = s.from.Finish()
		return err
	})
	return reply, err
}

func (b *batch) checkSlots(steps []step) error {
	for _, st := range steps {
		for _, key := range st.keys {
			switch {
			case !b.slots[resp.Slot(key)]:
				return errResharding
			case string(key) == redisio.SealKey && st.name != "del":
				return errors.New("it has been sealed for a way back")
			}
		}
	}
	return nil
}
